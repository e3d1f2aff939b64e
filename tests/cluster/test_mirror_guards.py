"""Each guard that the mirrors rest on, with a test that fails when that guard alone is removed."""

import pytest
from planted import Guard, assert_needed
from source_edits import Edit

from swapchain.cluster.mirror.client import MirrorClient
from swapchain.cluster.mirror.server import MirrorServer
from swapchain.cluster.node.mirrored_disk import MirroredDisk


def mirror(test, where, snippet, replacement):
    return Guard(
        f"cluster/test_mirror.py::test_{test}",
        (Edit(where, snippet, replacement),),
        error="assert|Assert|Failed: DID NOT",
    )


GUARDS = {
    "the second site waits": mirror(
        "only_the_second_site_to_store_an_entry_waits_for_the_mirror", MirroredDisk.done,
        "return not self._peers and super().done()", "return super().done()",
    ),
    "a site that starts waits": mirror(
        "a_site_does_not_start_again_before_its_writes_are_mirrored", MirroredDisk.__init__,
        "NEVER - 1, True)", "-1, True)",
    ),
    "only the newest connection writes": mirror(
        "a_delayed_write_from_an_earlier_connection_undoes_nothing", MirrorServer._append,
        "connection not in self._attached", "False",
    ),
    "a mirror is recorded first": mirror(
        "a_new_mirror_counts_only_once_a_majority_has_recorded_it", MirrorClient._have_recorded,
        "not self._state.granted(ticket)", "not ticket",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_this_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
