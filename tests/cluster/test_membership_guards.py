"""Each guard of the census, with a test that fails when that guard alone is removed."""

import pytest
from rigs.planted import Guard, assert_needed
from rigs.source_edits import Edit

from swapchain.cluster.clock.right_to_serve import RightToServe
from swapchain.cluster.control.census import unheard
from swapchain.cluster.control.membership import Membership


def guard(test, where, snippet, replacement):
    return Guard(
        f"cluster/test_membership.py::test_{test}", (Edit(where, snippet, replacement),), error="assert"
    )


GUARDS = {
    "an unheard shard may be behind": guard(
        "a_live_shard_holds_the_time_back_until_it_is_heard_or_away", unheard, "0 if is_live else NEVER", "NEVER"
    ),
    "an unheard shard has not arrived": guard(
        "no_drain_ends_before_a_new_leader_has_heard_every_shard", unheard, "(0, False, False)", "Least().stand"
    ),
    "only a live shard holds leases up": guard(
        "a_shard_that_is_starting_holds_up_no_lease_but_learns_the_others_time", Membership._says,
        " if own and own.is_live else NEVER", "",
    ),
    "a site catches up": guard(
        "a_site_answers_only_with_a_right_and_from_the_others_time_on", RightToServe.allows,
        " and now >= self.not_before()", "",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_this_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
