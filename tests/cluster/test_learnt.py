"""What a cluster has learnt outlives its shards and machines."""

import shutil

from pytest import mark, raises
from rigs.cluster.backups import start
from rigs.cluster.lab import (
    Lab,
)
from rigs.cluster.rig import until
from rigs.cluster.takeovers import attach
from rigs.cluster.up_decisions import running

from swapchain.client import Refusal
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.learnt import Counts, Learnt
from swapchain.formats.folder import EngineFacts

RULE = "def admit(view):\n    assert view.request.pairs != 7\n    return True\n"


def test_counts_cost_no_decision_and_outlive_a_machine_that_is_lost():
    cluster, counted = running(3), Learnt(counts={2: Counts(500, 5)}, delivered={40: 9})
    cluster.of_hosts = {2: {"learnt": counted}}
    assert not cluster.step()
    cluster.settle(silent_s={2: 50})
    cluster.settle(silent_s={2: 200})
    assert 2 not in cluster.map.ranks and cluster.map.learnt == counted


def test_a_rule_that_always_fails_costs_few_decisions():
    cluster, decisions = running(3), 0
    for mistakes in range(1, 5000):
        cluster.of_hosts = {1: {"learnt": Learnt(counts={1: Counts(mistakes=mistakes)})}}
        decisions += cluster.step()
        assert 0.99 * mistakes <= cluster.map.learnt.total().mistakes <= mistakes
    assert decisions < 500


def test_an_acknowledgement_covers_no_later_loss_of_the_same_words():
    cluster, found = running(3), {"learnt": Learnt({"a loss": 1})}
    for of_hosts, left in (
        ({0: found}, ["a loss"]),
        ({0: found, 1: {"learnt": Learnt(acknowledged={"a loss": 1})}}, []),
        ({0: found}, []),
        ({2: {"learnt": Learnt({"a loss": 2})}}, ["a loss"]),
    ):
        cluster.settle(of_hosts=of_hosts)
        assert cluster.map.learnt.unacknowledged() == left


def test_mistakes_deliveries_and_faults_outlast_a_drain_and_a_restore(lab: Lab):
    def assert_all_is_shown():
        status = lab.wait_for(lambda status: len(status["faults"]) == 3, "the faults are back", folder)
        assert sorted(fault["do"] for fault in status["faults"].values()) == ["kill", "pause", "wipe"]
        assert {name: node["state"] for name, node in status["nodes"].items()} == states
        assert status["delivered"] == 2 and [*status["armed"].values()] == [["r"]]

    def makes_a_mistake():
        with lab.site("b") as site, raises(Refusal):
            site.submit("a", kind="measure", pairs=7, deadline_ms=1e6)
        return ControlClient(folder).map().learnt.first_mistake

    (lab.path / "rule.py").write_text(RULE)
    lab.site, states = lambda name: attach(folder, name), {"a": "paused", "b": "down", "r": "up"}
    folder = start(lab, 3, "scenario.toml", "--set", "protocol.admit=rule:admit")
    lab.ask(2)
    until(makes_a_mistake, "the rule is asked")
    rank = lab.wait_for(lambda status: status["delivered"] == 2, "they count", folder)["nodes"]["b"][
        "machine"
    ]
    for words in ("wipe", "b"), ("pause", "a"), ("kill", "r", "--when", "after_swap"):
        lab.do("fault", folder, *words)
    lab.do("drain", folder := lab.out / f"host-{(rank + 1) % 3}", rank)
    assert_all_is_shown()
    lab.do("backup", folder, "backup")
    assert "AssertionError" in lab.do("down", folder, "--now", status=3)
    lab.expect_no_processes()
    mistakes = lab.summary(folder)["policy_errors"]
    shutil.rmtree(lab.out)
    lab.do("restore", "backup", "--out", lab.out)
    folder = start(lab, 1)
    assert_all_is_shown()
    assert "AssertionError" in lab.do("down", folder, "--now", status=3)
    assert lab.summary(folder)["policy_errors"] == mistakes > 0


def test_on_one_machine_the_check_fails_once_both_files_of_a_ledger_are_lost(lab: Lab):
    lab.up()
    lab.ask(1)
    for lost, losses in ("a", 0), ("ab", 1):
        lab.down()
        for site in lost:
            lab.delete(site)
        lab.up()
        assert len(lab.status()["losses"]) == losses
    assert "Not sound: the ledger files of a, b were lost" in lab.do("status", lab.out, "--check", status=1)


def test_a_loss_fails_the_check_until_it_is_acknowledged_and_is_never_forgotten(lab: Lab):
    lab.up()
    lab.down()
    (lab.out / "losses.txt").write_text("a ledger is gone\n")  # as any release notes it
    lab.up()
    (lab.out / "losses.txt").unlink()
    assert "Not sound: a ledger is gone" in lab.do("status", lab.out, "--check", status=1)
    assert "Accepted  a ledger is gone" in lab.do("status", lab.out, "--acknowledge")
    assert "a ledger is gone" in lab.down()
    lab.up()
    status = lab.status()
    assert (status["warnings"], status["losses"], status["acknowledged"]) == ([], [], ["a ledger is gone"])
    assert "a ledger is gone" in lab.down()


@mark.parametrize("machines", [1, 3])
def test_a_mistake_fails_one_down_and_is_then_only_counted(lab: Lab, machines):
    def life(pairs):
        folder = start(lab, machines, "scenario.toml", "--set", "protocol.admit=rule:admit")
        lab.site = lambda name: attach(folder, name)
        lab.ask(1)
        if pairs:
            with lab.site("b") as site, raises(Refusal):
                site.submit("a", kind="measure", pairs=pairs, deadline_ms=1e6)
        lab.do("down", folder, status=3 if pairs else 0)
        lab.expect_no_processes()
        summary = lab.summary(folder)
        return summary["policy_errors"], summary["earlier_policy_errors"], summary["first_policy_error"]

    (lab.path / "rule.py").write_text(RULE.replace("!= 7", "< 7, f'{view.request.pairs} is too many'"))
    made, earlier, text = life(7)
    assert earlier == 0 and "7 is too many" in text
    assert life(0) == (0, made, None)
    _, earlier, text = life(8)
    assert earlier == made and "8 is too many" in text


def test_what_a_down_has_reported_does_not_come_back_with_a_late_report():
    old = Learnt(counts={0: Counts(mistakes=2), 1: Counts(mistakes=1)}, first_mistake="a", node_errors=("b",))
    for merged in old.merged(old.after_a_down()), old.after_a_down().merged(old):
        merged.merged(Learnt(counts={1: Counts(mistakes=5)})).add_to(facts := EngineFacts(0, 0.0, 0))
        assert (facts.policy_errors, facts.earlier_policy_errors) == (4, 3)
        assert (facts.first_policy_error, facts.node_errors) == (None, [])
