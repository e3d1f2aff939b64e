"""Each guard of heartbeats, reservations and grants, with a test that fails when that guard alone is removed."""

import pytest
from planted import Guard, assert_needed
from source_edits import Edit

from swapchain.cluster.clock.right_to_serve import RightToServe
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.host.grants import Grants
from swapchain.cluster.host.majority import Majority


def guard(test, where, snippet, replacement):
    return Guard(
        f"cluster/test_membership.py::test_{test}", (Edit(where, snippet, replacement),), error="assert"
    )


GUARDS = {
    "heartbeats are in order": guard(
        "a_heartbeat_that_is_overtaken_changes_nothing", Membership._accept,
        "last is None or (new.echo, new.sent) > (last.echo, last.sent)", "True",
    ),
    "a host does not count itself": guard(
        "how_many_others_a_host_must_hear_from", Membership.meets_every_majority,
        "not self.is_majority(self.peers.keys() - others)", "self.is_majority(others)",
    ),
    "a majority records first": guard(
        "a_limit_and_a_mirror_may_be_used_once_a_majority_has_them_on_disk", Majority.reserve,
        "return self._usable_limit", "return limit",
    ),
    "a limit comes down at once": guard(
        "a_limit_that_has_come_down_must_be_recorded_anew", Majority.reserve,
        "min(limit, self._usable_limit)", "self._usable_limit",
    ),
    "a site catches up": guard(
        "after_a_pause_a_site_answers_only_from_the_others_time_on", Grants.look,
        "right.catch_up(beat.acted)", "pass",
    ),
    "a host that was away needs a majority": guard(
        "after_a_pause_a_site_answers_nothing_without_a_majority", Grants.look,
        " and membership.is_majority(heard)", "",
    ),
    "a pair needs its far end's grant": guard(
        "a_site_goes_on_without_a_silent_machine_but_uses_no_pair_that_it_shares_with_it", RightToServe.allows,
        ", *(self._placement[peer] for peer in peers)", "",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_this_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
