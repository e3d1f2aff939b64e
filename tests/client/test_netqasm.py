"""`swapchain netqasm`, on the examples in NetQASM's installed package."""

import json
import shutil
from importlib.util import find_spec
from math import cos, sin, sqrt
from pathlib import Path

import numpy as np
import pytest
from rigs.client.netqasm_rig import (
    SITES,
    bring_up_star,
    end_budgets_only_when_told,
    launch,
    needs_netqasm,
    results_of,
    write_app,
)

pytestmark = needs_netqasm


@pytest.fixture
def perfect(cluster):
    settings = ("fault=[]", "load.demand=", "hardware.link_fidelity=1", "hardware.coherence_ms=1e9")
    end_budgets_only_when_told(cluster)
    cluster.up(*(f"--set={each}" for each in settings), "--speed", "auto")
    return cluster


def example(cluster, name, sites=SITES, **inputs):
    """Each party's result, and what they all printed."""
    app = cluster.path / name
    shutil.copytree(Path(find_spec("netqasm").origin).with_name("examples") / name, app, dirs_exist_ok=True)
    for party, values in inputs.items():
        (app / f"{party}.yaml").write_text(json.dumps(values))
    done = launch(cluster, app, sites)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout) | {"printed": done.stderr}


def assert_state(matrix, theta, phi=0.0):
    """NetQASM rounds its angles."""
    state = np.array([cos(theta / 2), np.exp(1j * phi) * sin(theta / 2)])
    assert np.array(matrix, complex) == pytest.approx(np.outer(state, state.conj()), abs=0.01)


def test_its_examples_give_the_right_answers(perfect):
    sender = {"sender": True, "theta": 1.0, "phi": 2.0}
    sent = example(perfect, "apps/anonymous_transmission", bob=sender, david={"receiver": True})
    assert_state(sent["david"]["qubit_state"], 1.0, 2.0)
    found = example(perfect, "apps/blind_grover", client={"b0": 1, "b1": 0, "r1": 1, "theta1": 0.7})["client"]
    assert (found["result0"], found["result1"]) == (1, 0)
    minus = {"theta": np.pi / 2, "phi": np.pi}
    kicked = example(perfect, "apps/dist_cnot", controller={"theta": 1.0}, target=minus)
    assert_state(kicked["controller"]["final_state"], 1.0, np.pi)
    square = example(perfect, "apps/magic_square", player1={"row": 2}, player2={"col": 1})
    assert square["player1"]["row"][1] == square["player2"]["col"][2]
    lines = example(perfect, "apps/link_layer_md")["printed"]
    client, server = ([int(part[0]) for part in lines.split(name)[1:]] for name in ("Client: ", "Server: "))
    assert [a + b for a, b in zip(client, server, strict=True)] == [1] * 10
    perfect.down()


def test_examples_that_ask_for_netsquid_see_their_states(perfect):
    flipped = example(perfect, "qne_apps/dist_cnot", controller={"theta": np.pi}, target={"theta": 0})
    assert_state(flipped["target"]["final_state"], np.pi)
    sent = example(perfect, "qne_apps/teleport", sender={"theta": 0.3, "phi": 0.6})
    assert sent["receiver"]["fidelity"] == pytest.approx(1, abs=0.001)


def test_noise_spoils_a_key_as_theory_says(cluster):
    bring_up_star(cluster, "hardware.link_fidelity=0.8")
    bits = {"num_bits": 300}
    results = example(cluster, "apps/bb84", "ab", alice=bits, bob=bits)
    rows = zip(results["alice"]["table"], results["bob"]["table"], strict=True)
    errors = [a[3] != b[3] for a, b in rows if a[1] == b[1]]
    rate = (1 - ((4 * 0.8 - 1) / 3) ** 2) / 2
    assert np.mean(errors) == pytest.approx(rate, abs=5 * sqrt(rate * (1 - rate) / len(errors)))


HEAD = "from netqasm.sdk import *\nfrom netqasm.sdk.external import *\ndef main():\n    "


def test_a_party_that_fails_or_is_left_waiting_ends_the_command(perfect):
    (app := perfect.path / "app").mkdir()
    (app / "app_bob.py").write_text(f"{HEAD}pass")
    for code, sites, status, words in [
        ("1 / 0", SITES, 2, "ZeroDivisionError"),
        ("pass", ["aspen"], 2, "has no site 'bob'"),
        ("pass", ["aspen", "aspen"], 2, "a site of its own"),
        ("Socket('alice', 'bob').recv()", SITES, 3, "bob, who has finished"),
        (
            "with NetQASMConnection('alice', epr_sockets=[s := EPRSocket('bob')]): s.recv_keep()",
            SITES,
            3,
            "no party",
        ),
    ]:
        (app / "app_alice.py").write_text(HEAD + code)
        done = launch(perfect, app, sites)
        assert done.returncode == status and words in done.stderr, done.stderr


def test_an_application_gets_leased_pairs_only_if_it_is_run_with_that_choice(cluster):
    far = "link.*.*.delay_ab_ms=12", "link.*.*.delay_ba_ms=12", "protocol.commit=auto", "hardware.fade_ms=44"
    bring_up_star(cluster, *far)
    bodies = {
        party: f"with connect():\n    bit = pairs.{call}_keep()[0].measure()\nreturn int(bit)"
        for party, call in (("a", "create"), ("b", "recv"))
    }
    refused = launch(cluster, write_app(cluster, **bodies), ())
    assert refused.returncode == 3 and "--leased" in refused.stderr, refused.stderr
    one, other = results_of(cluster, "--leased", **bodies)
    assert one == other
