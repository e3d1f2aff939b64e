import re
import sys
from math import sqrt

from swapchain.audit.check import audit_tables
from swapchain.formats.entries import MEASURED
from swapchain.formats.folder import RunFolder


def run_both(cluster, example, site, peer, pairs):
    programs = [
        cluster.attach(sys.executable, example, cluster.out, *names, "--pairs", pairs)
        for names in ((site, peer), (peer, site))
    ]
    outputs = [program.communicate(timeout=600) for program in programs]
    assert [program.returncode for program in programs] == [0, 0], outputs
    return [out for out, _ in outputs]


def near(share, expected, count):
    return abs(share - expected) < 5 * sqrt(expected * (1 - expected) / count)


def test_the_manuals_first_programs_run_on_the_cluster_that_it_starts(cluster, examples):
    pages = [(examples.parent / "docs" / name).read_text() for name in ("clients.md", "programs.md")]
    cluster.up(*re.search(r"^swapchain up (.*)", pages[0], re.MULTILINE)[1].replace("--out lab", "").split())
    printed = []
    for page in pages:
        code = re.search(r"```python\n(.*?)```", page, re.DOTALL)[1].replace('"lab"', repr(str(cluster.out)))
        out, errors = (program := cluster.attach(sys.executable, "-c", code)).communicate(timeout=600)
        assert program.returncode == 0, errors
        printed += out.splitlines()
    assert len(printed) == 10


def test_bbm92_over_twelve_hops_has_the_error_rate_of_the_audited_fidelity(cluster, examples):
    cluster.up("skew12", "--speed", "auto")
    outputs = run_both(cluster, examples / "bbm92.py", "west", "east", 1000)
    ((error_rate, count),) = {re.search(r"error rate (\S+) in (\d+) bits", out).groups() for out in outputs}
    assert all("key rate" in out for out in outputs)

    cluster.down()
    pairs = audit_tables(RunFolder(cluster.out), 1).pairs
    pairs = pairs[(pairs["grade"] == MEASURED) & (pairs["position"] >= 0)]
    assert len(pairs) == 1000
    assert set(pairs["hops"]) == {12}
    assert float(error_rate) > 0
    assert near(float(error_rate), (1 - pairs["fidelity"].mean()) * 2 / 3, int(count))


def test_bbm92_gets_a_key_over_twelve_links_that_need_purification(cluster, examples):
    cluster.up(examples / "purification" / "line12.toml", "--speed", "auto")
    outputs = run_both(cluster, examples / "bbm92.py", "west", "east", 1000)
    # About 7 of 250 bits differ, and it would take 28 to leave no key.
    assert all(float(re.search(r"error rate (\S+)", out)[1]) < 0.11 for out in outputs)
    assert cluster.down()["secret_bits_per_sim_s"] > 0


def test_teleportation_beats_what_is_possible_without_entanglement(cluster, examples):
    cluster.up()
    _, received = run_both(cluster, examples / "teleport.py", "aspen", "fern", 150)
    numbers = re.search(r"(\d+) states teleported through 150 pairs, (\S+) of .* predicts (\S+),", received)
    count, intact, predicted = map(float, numbers.groups())
    assert count > 50
    assert intact > 2 / 3
    assert near(intact, predicted, count)
    cluster.down()
