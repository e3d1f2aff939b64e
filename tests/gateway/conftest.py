import pytest


@pytest.fixture
def lab(make_lab):
    return make_lab()
