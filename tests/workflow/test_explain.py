"""One pair's explanation and diagram, checked against the auditor's row for it."""

import re

import numpy as np
import polars as pl
import pytest
from rigs.audit.forging import write_trace

import swapchain
from swapchain.audit.rows import RECORD
from swapchain.audit.traces import chain_records, read_chunks
from swapchain.errors import BadInput
from swapchain.formats import records
from swapchain.networks import shapes
from swapchain.report import pair_text
from swapchain.report.pair_timeline import PairTimeline
from swapchain.report.spacetime import Strokes, spacetime
from swapchain.report.void_reason import void_reasons


def some(run, **like):
    pairs = run.pairs.filter(**like).head(8).to_dicts()
    assert pairs
    return [(pair, PairTimeline.read(run.folder, pair["pair"])) for pair in pairs]


def test_a_timeline_has_every_record_and_the_audited_route(rough):
    names = [node.name for node in rough.scenario.nodes]
    for pair, timeline in some(rough, status="delivered") + some(rough, one_sided=True):
        assert len(timeline.acts) == len(chain_records(rough.folder, pair["pair"]))
        assert (timeline.status, timeline.final_grade, len(timeline.route) - 1) == (
            pair["status"],
            pair["grade"],
            pair["hops"],
        )
        assert {names[timeline.route[0]], names[timeline.route[-1]]} == {pair["a"], pair["b"]}


@pytest.mark.parametrize("order", ["auto", "nested", "sequential"])
def test_drawn_commits_end_where_the_ends_recorded_them(order):
    """Messages are reconstructed. With no jitter or loss, they must arrive exactly when the records say."""
    run = swapchain.simulate(
        "skew12", {"duration_ms": 1500, "protocol.order": order, "hardware.fade_ms": 150}
    )
    for _, timeline in some(run, status="delivered"):
        strokes = Strokes(timeline).by_label
        arrivals = [stroke[1] for stroke in strokes["commit"] if stroke[1][1] in (0, 12)]
        learnt = [stroke[0] for stroke in strokes["commit learnt"]]
        assert np.allclose(sorted(arrivals), sorted(learnt), atol=0.002)
        assert len(strokes["swap"]) == 11 and len(strokes["window open"]) == len(strokes["fade"]) == 2
        assert not strokes["not seen to arrive"]


def test_a_void_pair_shows_the_message_that_went_missing(rough):
    for pair, timeline in some(rough, one_sided=True):
        strokes = Strokes(timeline).by_label
        assert len(strokes["window open"]) == 1 and strokes["not seen to arrive"]
        left_out = pair["a"] if pair["opened_a_ms"] is None else pair["b"]
        (line,) = (line for line in pair_text.explanation(timeline) if line.startswith(f"{left_out} leased"))
        assert "did not open it" in line or "never saw the pair" in line


def test_aborted_and_stranded_chains_can_be_drawn(rough):
    relay = [node.name for node in rough.scenario.nodes].index("n3")
    trace = np.concatenate([chunk for _, chunk in read_chunks(rough.folder.trace(relay))])
    swaps = trace[(trace["kind"] == records.SWAP) & (trace["c"] == 1)]
    died = rough.folder.faults()[0].time
    stranded = PairTimeline.read(rough.folder, int(swaps[swaps["time"] <= died]["id"][-1]))
    assert stranded.status == "never opened" and "kill of n3" in " ".join(pair_text.explanation(stranded))
    assert Strokes(stranded).by_label["fault"]
    aborted = set(trace[trace["kind"] == records.ABORT]["id"]) & set(
        trace[trace["kind"] == records.LOAD]["id"]
    )
    assert aborted
    for chain in sorted(aborted)[:10]:
        timeline = PairTimeline.read(rough.folder, int(chain))
        assert "aborted it" in pair_text.explanation(timeline)[0]
        assert "abort" in spacetime(timeline).axes[0].get_legend_handles_labels()[1]


def test_a_user_finds_a_void_pair_and_draws_it(command, copy, rough):
    status, listed = command("explain", copy)
    pair = re.search(r"^(\d+) +void .* only ", listed, re.MULTILINE)[1]
    assert status == 0 and f"swapchain explain {copy} {pair}" in listed
    status, told = command("explain", copy, pair)
    assert status == 0 and f"Pair {pair}: void" in told
    assert "not seen to arrive" in (copy / f"pair-{pair}.html").read_text()
    a, b = rough.pairs.filter(one_sided=True).select("a", "b").row(-1)
    status, told = command("explain", copy, "void", "--between", b, a.upper(), "--out", "void.pdf")
    assert status == 0 and a in told.splitlines()[0] and b in told.splitlines()[0]
    assert (copy.parent / "void.pdf").read_bytes().startswith(b"%PDF")


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["12345"], "hold no pair 12345"),
        (["viod"], "did you mean 'void'"),
        (["void", "--between", "nowhere", "n3"], "unknown node 'nowhere'"),
        (["void", "--between", "n2", "n3"], "has no void pair between n2 and n3"),
        (["void", "--out", "pair.docx"], "must end in .html"),
    ],
)
def test_a_wrong_choice_is_named(command, copy, arguments, cause):
    status, said = command("explain", copy, *arguments)
    assert status == 2 and cause in said


def test_a_pair_has_one_status_in_the_list_and_in_its_explanation(command, copy, rough):
    """The ledgers say void, though the traces have lost every sign of an application's part in it."""
    pair, folder = rough.pairs.filter(status="void")["pair"][0], swapchain.Run(copy).folder
    for node in range(len(rough.scenario.nodes)):
        rows = np.fromfile(folder.trace(node), RECORD)
        seen = (rows["id"] == pair) & np.isin(rows["kind"], [records.OPEN, records.VOID])
        write_trace(folder.trace(node), rows[~seen])
    assert PairTimeline.read(folder, pair).status == "never opened"
    assert swapchain.Run(copy).pairs.filter(pair=pair)["status"][0] == "void"
    assert f"Pair {pair}: void" in command("explain", copy, pair)[1]


CIRCUITS = {"duration_ms": 800, "protocol.scheduler": "greedy", "hardware.swap_success": 0.6, "fault": []}


def test_a_circuits_pair_is_drawn_from_its_own_halves():
    run = swapchain.simulate(None, CIRCUITS)
    for pair, timeline in some(run, grade="confirmed") + some(run, grade="measured"):
        assert (timeline.status, timeline.final_grade) == (pair["status"], pair["grade"])
        strokes, last = Strokes(timeline).by_label, pair["hops"]
        assert (len(strokes["load"]), len(strokes["swap"])) == (2 * last, last - 1)
        assert not strokes["failed swap"] and not strokes["not seen to arrive"]
        windows = [stroke[1][0] for stroke in strokes["window open"]]
        assert windows == pytest.approx([pair["expiry_ms"]] * 2 * (pair["grade"] != "measured"))
        said = " ".join(pair_text.explanation(timeline))
        assert f"Circuit {timeline.circuit} loaded its halves" in said
        for act in timeline.all(records.MEASURE) if pair["grade"] == "measured" else ():
            assert f"measured its half at {act.ms:,.1f} ms" in said
        assert len(pair_text.events(timeline)) == len(chain_records(run.folder, pair["pair"]))
    with pytest.raises(BadInput, match="is a circuit; name one of its pairs, such as"):
        PairTimeline.read(run.folder, timeline.circuit)


@pytest.mark.parametrize(("commit", "lost"), [("leased", "the commit"), ("auto", r"the confirm from \w+")])
def test_a_circuits_one_sided_pair_shows_the_message_that_went_missing(commit, lost):
    lossy = {"channel.loss": 0.05, "protocol.link_repair": False, "hardware.fade_ms": 25, "duration_ms": 2000}
    run = swapchain.simulate(None, CIRCUITS | lossy | {"protocol.commit": commit})
    for pair, timeline in some(run, one_sided=True):
        strokes = Strokes(timeline).by_label
        assert len(strokes["window open"]) == 1
        assert len(strokes["not seen to arrive"]) == (pair["hops"] if commit == "leased" else 1)
        text = " ".join(pair_text.explanation(timeline))
        assert re.search(f"{lost} did not reach", text) and ("never saw the pair" in text) == (
            commit == "leased"
        )
    voids = run.pairs.filter(status="void").head(20)
    reasons = void_reasons(run.evidence, voids)
    assert all(
        re.search(f"({lost}|was committed .* the commit) did not reach", reason) for reason in reasons
    ), reasons
    assert reasons[0] == pair_text.explanation(PairTimeline.read(run.folder, voids["pair"][0], "void"))[0]
    assert "<svg" in run.report().read_text()


@pytest.mark.parametrize(
    ("commit", "fault", "sentences"),
    [
        (
            "leased",
            {"do": "cut", "links": [["r1", "west"]], "one_way": True},
            [
                f"It {verb} at east only, because the commit did not reach west before the lease ended at T."
                for verb in ("opened", "was committed")
            ],
        ),
        (
            "confirmed",
            {"do": "cut", "links": [["east", "r3"]], "one_way": True},
            [
                "It opened at east only, because the confirm from east did not reach west before the lease ended at T."
            ],
        ),
        (
            "leased",
            {"do": "kill", "nodes": ["west"]},
            [
                "It opened at east only, because west crashed at T, before it had the commit.",
                "It opened at both ends, but west crashed at T, and its report of the pair never reached east.",
            ],
        ),
        (
            "leased",
            {"do": "kill", "nodes": ["east"]},
            [
                "It opened at both ends, but east crashed at T, "
                "before its verdict 'delivered' was safe on the disk of west."
            ],
        ),
    ],
)
def test_a_void_pairs_sentence_names_the_message_that_the_fault_stopped(commit, fault, sentences):
    faults = [fault | {"at_ms": at_ms, "for_ms": 60} for at_ms in range(200, 2400, 307)]
    settings = {"duration_ms": 2500, "protocol.commit": commit, "fault": faults}
    run = swapchain.simulate(swapchain.from_networkx(shapes.chain(4, km=400)), settings)
    voids = run.pairs.filter(status="void")
    reasons = void_reasons(run.evidence, voids)
    said = {re.sub(r"[\d,.]+ ms", "T", reason) for reason in reasons}
    assert said >= set(sentences)
    if fault["do"] == "cut":
        assert said == set(sentences)
    assert pair_text.explanation(PairTimeline.read(run.folder, voids["pair"][0], "void"))[0] == reasons[0]


def test_no_message_is_drawn_through_a_dead_relay():
    """While the hub is dead, confirms can only take the spare relay, over which the pairs are made too."""
    overrides = {"channel.loss": 0.05, "protocol.link_repair": False, "protocol.commit": "confirmed"}
    run = swapchain.simulate("crash8", overrides)
    died = run.folder.faults()[0].time / 1000
    pairs = run.pairs.filter(pl.col("loaded_a_ms").is_between(died + 100, died + 900))
    assert pairs["one_sided"].any()
    for pair in pairs.sort("one_sided", descending=True)["pair"].head(12):
        timeline = PairTimeline.read(run.folder, pair)
        strokes, (a, spare, b) = Strokes(timeline).by_label, timeline.route
        across = [
            s for s in strokes["confirm"] + strokes["not seen to arrive"] if abs(s[0][1] - s[-1][1]) == 2
        ]
        assert across
        for (sent, row), *_, (arrives, _) in across:
            sender, receiver = (b, a) if row else (a, b)
            least = timeline.delay_ms(sender, spare) + timeline.delay_ms(spare, receiver)
            assert arrives - sent == pytest.approx(least)


def drop_start(run, node, until_ms):
    """As the live audit does, but for one node and to the record."""
    rows = np.fromfile(run.folder.trace(node), RECORD)
    rows[: np.searchsorted(rows["time"], 1000 * until_ms)] = 0
    write_trace(run.folder.trace(node), rows)


def cut_short(run, node, from_ms):
    rows = np.fromfile(run.folder.trace(node), RECORD)
    write_trace(run.folder.trace(node), rows[: np.searchsorted(rows["time"], 1000 * from_ms)])


@pytest.mark.parametrize("loss", ["dropped", "dropped in its life", "cut short", "deleted"])
@pytest.mark.parametrize("opened", [True, False])
def test_records_that_were_lost_after_their_audit_are_not_taken_for_silence(copy, loss, opened):
    run = swapchain.Run(copy)
    pairs = run.pairs.filter(one_sided=True).tail(1)
    (pair,) = pairs.to_dicts()
    end = "a" if (pair["opened_a_ms"] is not None) == opened else "b"
    node, loaded = run.evidence.names.index(pair[end]), pair["loaded_a_ms"] or pair["loaded_b_ms"]
    match loss:
        case "dropped":
            drop_start(run, node, pair["expiry_ms"] + 100)
        case "dropped in its life":
            drop_start(run, node, (pair[f"opened_{end}_ms"] or pair["expiry_ms"] - 5) - 0.001)
        case "cut short":
            cut_short(run, node, loaded - 1)
        case "deleted":
            run.folder.trace(node).unlink()
    assert not run.summary.trace_gaps and "unknown" in void_reasons(run.evidence, pairs)[0]
    for verdict in ("void", None):
        timeline = PairTimeline.read(run.folder, pair["pair"], verdict)
        said = " ".join([timeline.status, *pair_text.explanation(timeline)])
        assert not re.search(f"neither end|No application|never opened|{pair[end]} never", said), said


def test_an_end_that_is_found_only_through_a_relay_is_not_taken_for_silent():
    lossy = {"channel.loss": 0.05, "protocol.link_repair": False, "hardware.fade_ms": 25, "duration_ms": 2000}
    run = swapchain.simulate(None, CIRCUITS | lossy | {"protocol.commit": "leased"}, out="run")
    pairs = run.pairs.filter(pl.col("hops") > 2, one_sided=True).head(8)
    whole = void_reasons(run.evidence, pairs)
    run = swapchain.Run(run.path)
    assert not run.summary.trace_gaps
    for node in np.flatnonzero(~run.evidence.endpoint):
        run.folder.trace(node).unlink()
    changed = {now for now, then in zip(void_reasons(run.evidence, pairs), whole, strict=True) if now != then}
    assert changed == {"A relay's trace of it is missing or was dropped, so the cause is unknown."}
    for pair in pairs["pair"]:
        timeline = PairTimeline.read(run.folder, pair, "void")
        said = " ".join([pair_text.headline(timeline), *pair_text.explanation(timeline)])
        assert "may lack part of the route" in said and not re.search(
            "hop|last swap|loaded its|never (sent|leased)", said
        )


def test_the_list_does_not_say_only_where_the_other_ends_trace_is_missing(command, copy, rough):
    name, other = rough.pairs.filter(status="void", one_sided=True).drop_nulls("opened_b_ms")["a", "b"].row(0)
    rough_names = [node.name for node in rough.scenario.nodes]
    swapchain.Run(copy).folder.trace(rough_names.index(name)).unlink()
    listed = command("explain", copy, "--between", name, other)[1] + command("explain", copy)[1]
    lines = [line for line in listed.splitlines() if f"{name} and" in line]
    assert any("at least" in line for line in lines) and not any(" only" in line for line in lines)
