"""What the leader decides first, after most voters have restarted."""

from msgspec.structs import replace
from rigs.cluster.up_decisions import place, terms

from swapchain.cluster.council.rules import Era, Heard, Timing, View
from swapchain.cluster.decisions.decide import decide
from swapchain.cluster.map import FolderAtStart, ServingReport

ERA = 2, 10


def after_a_start(map, folders, voters=None, led_s=100.0):
    """`folders` has a word for each rank: the kind of its folder, or `silent`. By default all of them vote."""
    kinds = dict(enumerate(folders.split()))
    reports = {
        rank: Heard(10 + rank, ServingReport(1, folder=FolderAtStart(kind, has_log=kind != "empty")), 0.0)
        for rank, kind in kinds.items()
        if kind != "silent"
    }
    view = View(0, 1, 0.0, -led_s, reports, Timing(), era=Era(ERA, (tuple(voters or kinds),)))
    return decide(replace(map, machines=len(kinds), phase="running"), view, place, terms(len(kinds)))
