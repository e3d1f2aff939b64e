import pytest
from rigs.ledger.ends import Ends


@pytest.fixture
def ends(tmp_path):
    return Ends(tmp_path)


@pytest.fixture
def a(ends):
    return ends.a


@pytest.fixture
def b(ends):
    return ends.b
