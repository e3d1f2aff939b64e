"""The verdicts that a backup has on one disk only get new positions and cursors, and no others do."""

from contextlib import closing

import pytest
from rigs.faults.rig import A, B, line, network

from swapchain.cluster.backup.unagreed import unagreed_verdicts
from swapchain.formats.entries import Epoch, Frame, Request, Void
from swapchain.formats.folder import FaultEvent, RunFolder
from swapchain.formats.lineage import Restore
from swapchain.gateway.numbering import Numbering
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.ledger.stream import Stream
from swapchain.storage.store import Store

JUMP = 10**15


@pytest.mark.parametrize(
    ("at_a", "at_b", "serial", "wiped", "found"),
    [
        (5, 3, 0, None, [(A, B, 3)]),
        (3, 4, 0, None, [(A, B, 3)]),
        (5, 5, 0, None, []),
        (5, 3, 1, None, []),  # only built-in clients have used it
        (5, 3, 0, 50, [(A, B, 3)]),
        (5, 3, 0, 150, []),  # b is still fetching
    ],
)
def test_which_a_backup_has(tmp_path, at_a, at_b, serial, wiped, found):
    folder = RunFolder.create(tmp_path / "run", network(line(1)), "run")
    verdicts = [Request(1, "k", serial, False, 1, 0, 0), *(Void(chain, 1) for chain in range(4))]
    for site, length in (A, at_a), (B, at_b):
        with closing(Store(folder.disk(site))) as store:
            frames = Frame(A + B - site, 0, 0, verdicts[:length]), Frame(A + B - site, 1, 0, [Epoch(100)])
            store.append(100, [*frames])
    folder.log_faults([FaultEvent(wiped, 0, "wipe", False, (B,))] if wiped else [])
    assert list(unagreed_verdicts(folder)) == found


@pytest.mark.parametrize(("me", "peer", "first"), [(A, B, 3), (B, A, 3), (A, 2, 6)])
def test_the_numbers_jump_from_the_first_of_them_or_else_after_the_restart(me, peer, first):
    numbering = Numbering([Restore(900, 7), Restore(900, JUMP, True, ((A, B, 3),))], 0)
    verdicts = Stream(Runtime(), peer, 0, {(peer, 0): (8, {1: 100, 5: 900})})
    jumps = [numbering.jump_before(me, verdicts, place) for place in range(8)]
    assert jumps == [0] * first + [JUMP] * (8 - first)
