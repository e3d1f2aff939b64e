import pytest

pytest.register_assert_rewrite("ledger.ends")

from ledger.ends import Ends  # noqa: E402


@pytest.fixture
def ends(tmp_path):
    return Ends(tmp_path)


@pytest.fixture
def a(ends):
    return ends.a


@pytest.fixture
def b(ends):
    return ends.b
