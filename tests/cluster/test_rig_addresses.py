"""Tests that run side by side must not take each other's ports."""

import secrets

from rigs.cluster.rig import Rig


def test_a_rig_that_draws_anothers_subnet_draws_again(rig, monkeypatch):
    addresses = rig.write_hosts(2)
    _, second, third, _ = map(int, addresses[0].split("."))
    draws, draw = [third, second - 1], secrets.randbelow
    monkeypatch.setattr(secrets, "randbelow", lambda bound: draws.pop() if draws else draw(bound))
    other = Rig(rig.path)
    theirs = other.write_hosts(2)
    other.dismantle()
    assert not draws and not {*theirs} & {*addresses}
    assert rig.write_hosts(2) == addresses
