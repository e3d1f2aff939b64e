"""The bases that a NetQASM party draws for pairs that are measured on arrival."""

from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock

from swapchain.netqasm_backend.party import Party


def bases(name, seed):
    party = Party(name, {"alice": "a", "bob": "b"})
    party.site, party._seed = AsyncMock(), seed
    party.requests["r"] = SimpleNamespace(key="0 0,0,0,0,0,2", incoming=False)
    peer = "b" if name == "alice" else "a"
    pairs = [SimpleNamespace(request="r", peer=peer, pair=str(number)) for number in range(60)]
    with closing(party._loop):
        return [party.run(party._take(pair, 0)).basis for pair in pairs]


def test_they_follow_the_seed_and_differ_between_the_ends():
    drawn = bases("alice", 1)
    assert drawn == bases("alice", 1) and set(drawn) == {0, 1, 2}
    assert drawn not in (bases("alice", 2), bases("bob", 1))
