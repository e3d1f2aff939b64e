"""`status` counts the whole run's deliveries, wherever its sites have been."""

import shutil

from rigs.cluster.backups import start, stop
from rigs.cluster.lab import (
    Lab,
)
from rigs.cluster.takeovers import attach

from swapchain.cluster.config import Machine
from swapchain.cluster.control.api import HostStatus
from swapchain.monitor.overview import overview
from swapchain.scenario.load import load_scenario


def test_the_count_outlasts_a_drain_a_restore_and_a_wipe(lab: Lab):
    def counts_all():
        lab.ask(2, pairs=100)  # so that some are in a summary, and some after it
        status = lab.wait_for(lambda status: status["delivered"] >= len(lab.told), "all count", folder)
        assert status["delivered"] == len(lab.told)
        return status

    lab.site = lambda name: attach(folder, name)
    folder = start(lab, 3, "scenario.toml")
    rank = counts_all()["nodes"]["b"]["machine"]
    lab.do("drain", folder := lab.out / f"host-{(rank + 1) % 3}", rank)
    counts_all()
    lab.do("backup", folder, "backup")
    lab.kill_all()
    shutil.rmtree(lab.out)
    lab.do("restore", "backup", "--out", lab.out)
    folder = start(lab, 1)
    counts_all()
    lab.do("fault", folder, "wipe", "b", "--for-ms", 10)
    assert counts_all()["delivered"] == stop(lab, folder)["delivered"] == 8


def test_the_count_outlasts_a_new_start_at_which_no_site_can_reach_its_peer(lab: Lab):
    lab.up()
    lab.ask(3, pairs=100)  # so that the ledger's summary lacks the last
    lab.wait_for(lambda status: status["delivered"] == 3, "all count")
    lab.do("fault", lab.out, "partition", "a")
    lab.do("restart", lab.out)
    for _ in range(2):
        later = lab.wait_for(lambda _: True, "it answers")["time_ms"] + 100
        assert (
            lab.wait_for(lambda status, later=later: status["time_ms"] > later, "time passes")["delivered"]
            == 3
        )


def test_a_site_that_two_machines_answer_for_counts_once():
    statuses = {
        rank: HostStatus("running", 0, 1.0, 1, 1, 0, 0, since_start, 0.0, ever_delivered={0: ever})
        for rank, (since_start, ever) in enumerate([(2, 12), (4, 10)])
    }
    machines = Machine("heir", 7400), Machine("cut-off", 7400)
    assert overview(load_scenario("demo"), machines, statuses).delivered == 12
