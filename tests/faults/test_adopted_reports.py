"""A restarted end waits for the verdicts of the reports that it finds in its ledger."""

from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge


def test_two_void_reports_for_one_pair_are_replaced_by_one_chain():
    """With a chain for each, both pairs opened, and the request's end made one of them void."""
    assert judge(draw_case(9670486)).failures == ()
