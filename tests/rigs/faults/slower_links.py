"""Links that slow down in mid-run, and what that costs."""

import numpy as np
from msgspec.structs import replace
from rigs.faults.rig import audited, network, one

from swapchain.formats import records
from swapchain.formats.scenario_model import Fault

CIRCUITS, TIMETABLES = "protocol.scheduler=greedy", "protocol.scheduler=calendar"
EXACT = "hardware.clock_error_ms=0", "hardware.fade_ms=200", "hardware.link_success=0.5"


def busy(links, *settings, kind="keep", duration_ms=2000):
    wanted = one(kind=kind, pairs=10**6, deadline_ms=duration_ms, hold_ms=0.1)
    return network(links, *settings, f"duration_ms={duration_ms}", requests=wanted)


def slower(scenario, extras):
    """`extras` has the added milliseconds by sender and receiver."""
    links = (
        replace(
            link,
            delay_ab_ms=link.delay_ab_ms + extras.get((link.a, link.b), 0),
            delay_ba_ms=link.delay_ba_ms + extras.get((link.b, link.a), 0),
        )
        for link in scenario.links
    )
    return replace(scenario, links=tuple(links))


def slowing(scenario, extras, share=None):
    """After a tenth of the run, and for this share of it or for good."""
    at_ms, for_ms = round(scenario.duration_ms / 10, 3), share and round(share * scenario.duration_ms, 3)
    faults = (
        Fault(at_ms, "slow", links=(ends,), for_ms=for_ms, by_ms=by_ms, one_way=True)
        for ends, by_ms in extras.items()
    )
    return replace(scenario, faults=(*scenario.faults, *faults))


def late_pairs(scenario, path):
    """That the first site is told of in the run's second half."""
    run = audited(scenario, path)
    share = run.records(scenario.nodes[0].name, records.DELIVER)["time"] / 1000 / scenario.duration_ms
    return np.sum((share >= 0.5) & (share < 1))


def assert_costs_no_more(scenario, extras, path, rel=0.1):
    from_the_start = late_pairs(slower(scenario, extras), path)
    assert from_the_start > 200
    assert late_pairs(slowing(scenario, extras), path) > (1 - rel) * from_the_start
