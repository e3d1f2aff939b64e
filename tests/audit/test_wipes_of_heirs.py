"""An heir may finish a wipe, and nobody may repeat one."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from swapchain.audit.checks.disturbances import check_faults_fired_once
from swapchain.audit.traces import TraceState
from swapchain.formats.folder import FaultEvent


@pytest.mark.parametrize(
    ("boots", "seals", "is_violation"), [([0], [90], False), ([0, 20], [90], True), ([0], [], True)]
)
def test_a_second_wipe_is_excused_only_at_an_heir_and_if_the_site_stayed_dead(boots, seals, is_violation):
    lost = [FaultEvent(50, -1, "kill", False, (0,)), FaultEvent(90, -1, "kill", True, (0,))]
    first, second = (FaultEvent(time, 0, "wipe", False, (0,)) for time in (10, 90))
    context = SimpleNamespace(faults=[first, *lost, second], strict=True, name=str)
    check_faults_fired_once(context, [TraceState(0, boots=boots, seals=seals)], findings := Mock())
    assert findings.add.called == is_violation
