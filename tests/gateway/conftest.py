import pytest

from swapchain.client_protocol import messages


@pytest.fixture
def lab(make_lab):
    return make_lab()


@pytest.fixture
def few_clients(monkeypatch):
    """A site takes so many, which a lab can fill quickly."""
    monkeypatch.setattr(messages, "MOST_CLIENTS", 64)
    return 64
