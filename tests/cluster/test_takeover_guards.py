"""Each guard of a takeover, with a test that fails when that guard alone is removed."""

import pytest
from planted import assert_needed, guard

from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.takeovers import Takeovers
from swapchain.cluster.host.grants import Grants
from swapchain.cluster.host.join import Joining
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.host.restoring import Restorer
from swapchain.cluster.host.takeover import TakeoverService
from swapchain.cluster.node.mirrored_disk import FullyMirroredDisk

UNSURE = "a_host_that_may_have_forgotten_a_takeover_records_nothing_and_gives_no_lease"
GUARDS = {
    "a promise is kept": (
        "a_vote_outlives_the_host_and_a_promise_is_kept", Takeovers.accept, "ballot >= self.votes.promised", "True",
    ),
    "an accepted takeover is carried on": (
        "a_proposer_carries_on_what_another_may_have_decided", TakeoverService._propose,
        "latest(promises).takeover", "None",
    ),
    "the fence": (
        "a_host_that_has_taken_over_is_deaf_to_the_lost_machine_and_tells_it_why", Membership._accept,
        'not int(envelope.identity["taken up"]) == self._taken_up == len(self.takeovers)', "False",
    ),
    "an unsure host records nothing": (
        UNSURE, Majority._record_others, "self._needs_to_be_sure and not self._membership.state.sure", "False",
    ),
    "an unsure host gives no lease": (UNSURE, Membership._accept, "new.state.sure", "True"),
    "a site needs the lease": (
        "a_site_answers_nothing_once_the_lease_has_run_out", Grants.look, "_AWAY, leased_until,", "_AWAY,",
    ),
    "the lost machine's limit": (
        "an_heir_starts_after_all_that_the_lost_machine_had_reserved", Joining.first_unused, "past[-1:]", "past[:0]",
    ),
    "only the sure are counted": (
        "a_bare_majority_is_enough_only_if_none_of_it_may_have_an_old_folder", Joining._know_all,
        "is_majority(sure)", "is_majority(others)",
    ),
    "a holder must vouch": (
        "an_heir_needs_the_holder_and_the_lost_machine_too_if_the_holder_has_restarted", Restorer._awaited_for,
        "owner in tables[holder].vouches", "True",
    ),
    "every write is mirrored": (
        "where_a_site_may_be_taken_over_every_write_waits_for_the_mirror", FullyMirroredDisk.done,
        "self._mirror.has(self._slot, self._began)", "True",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_this_guard(tmp_path, name):
    test, *edit = GUARDS[name]
    assert_needed(guard(f"cluster/test_takeover_rules.py::test_{test}", *edit, error="assert"), tmp_path)
