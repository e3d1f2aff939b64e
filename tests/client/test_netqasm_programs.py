"""NetQASM programs of our own, each with an answer that theory gives."""

from math import cos, pi, sqrt
from types import SimpleNamespace

import numpy as np
import pytest
from rigs.client.netqasm_rig import bring_up_star, launch, needs_netqasm, results_of, write_app

pytestmark = needs_netqasm


@pytest.fixture
def star(cluster):
    return bring_up_star(cluster)


def at_both_ends(cluster, body, *options):
    return results_of(cluster, *options, a=body.replace("VERB", "create"), b=body.replace("VERB", "recv"))


def assert_rate(events, rate):
    assert np.mean(events) == pytest.approx(rate, abs=5 * sqrt(rate * (1 - rate) / len(events)))


def test_a_message_arrives_as_it_was_when_it_was_sent(star):
    sender = """
        with connect() as node:
            (qubit := Qubit(node)).X()
            bit, array, changing = qubit.measure(), node.new_array(init_values=[4, 5]), [2**70]
        Socket(ME, PEER).send_structured(StructuredMessage("h", (bit, {bit: array}, changing, 1j)))
        changing.clear()
    """
    _, got = results_of(star, a=sender, b="return repr(Socket(ME, PEER).recv_structured().payload)")
    assert got == repr((1, {1: [4, 5]}, [2**70], 1j))


def test_results_are_whole_and_are_json(star):
    body = """
        with connect() as node:
            (qubit := Qubit(node)).X()
            qubit.measure((bits := node.new_array(2)).get_future_index(1))
        return bits, float("nan"), np.array([np.inf, 1]), range(2), {3}, StructuredMessage("h", bits)
    """
    assert results_of(star, a=body) == [
        [[None, 1], "nan", ["inf", 1], [0, 1], [3], {"header": "h", "payload": [None, 1]}]
    ]


def test_results_and_messages_outlast_the_budget(star):
    body = """
        with connect() as node:
            results, spare = pairs.VERB_measure(20), Qubit(node)
            node.flush()
            if ME == "a":
                work_for_long()
        (socket := Socket(ME, PEER)).send(str([each.measurement_outcome for each in results]))
        return socket.recv()
    """
    a, b = at_both_ends(star, body)
    assert a == b and "0" in a and "1" in a


def test_a_node_of_one_qubit_gets_pairs_on_one_connection_after_another(star):
    body = """
        bits = []
        for _ in range(20):
            with connect(max_qubits=1):
                [half] = pairs.VERB_keep()
                bits.append(half.measure(basis=QubitMeasureBasis.X))
        return bits, half.remote_entangled_node
    """
    (a, far_from_a), (b, far_from_b) = at_both_ends(star, body)
    assert a == b and set(a) == {0, 1} and (far_from_a, far_from_b) == ("b", "a")


def test_a_loop_waits_for_each_of_its_pairs_and_corrects_the_right_qubit(star):
    body = """
        with connect() as node:
            other, bits = Qubit(node), node.new_array(20)
            with node.loop(20) as number:
                [half] = pairs.VERB_keep(**({} if ME == "a" else dict(expect_phi_plus=False, expect_psi_plus=True)))
                half.measure(bits.get_future_index(number))
        return bits
    """
    a, b = at_both_ends(star, body)
    assert np.add(a, b).tolist() == [1] * 20


def test_many_pairs_may_come_before_they_are_asked_for(star):
    body = """
        with connect() as node:
            if ME == "b":
                Socket(ME, PEER).recv()
                pairs.create_measure()
            results = pairs.VERB_measure(1100)
        Socket(ME, PEER).send("done")
        return [each.measurement_outcome for each in results]
    """
    a, b = at_both_ends(star, body)
    assert a == b and len(a) == 1100


def test_both_ends_are_told_the_same_of_a_pair(star):
    body = """
        with connect():
            results = [*pairs.VERB_keep_with_info(3)[1], *pairs.VERB_measure(3)]
        return [each.generation_duration for each in results]
    """
    a, b = at_both_ends(star, body)
    assert a == b and min(a) >= 4000  # microseconds, in which light crosses the route


def test_a_misread_bit_leaves_the_qubit_as_it_was_found(cluster):
    body = """
        with connect() as node:
            (qubit := Qubit(node)).H()
            bits = node.new_array(600)
            with node.loop(600) as number:
                qubit.measure(bits.get_future_index(number), inplace=True, basis=QubitMeasureBasis.X)
        return bits
    """
    assert_rate(*results_of(bring_up_star(cluster, "hardware.readout_error=0.1"), a=body), 0.1)


def test_a_qubit_decays_after_it_was_measured_in_place(cluster):
    body = """
        with connect(max_qubits=200) as node:
            qubits = [Qubit(node) for _ in range(200)]
            [each.measure(inplace=True) for each in qubits]
            node.flush()
            try:
                Socket(ME, PEER).recv(timeout=0.1)
            except TimeoutError:
                return [each.measure() for each in qubits]
    """
    bits, _ = results_of(bring_up_star(cluster, "hardware.coherence_ms=100"), a=body, b="pass")
    assert_rate(bits, (1 - np.exp(-1)) / 2)


def test_measured_pairs_need_no_memory_for_the_agreement_in_any_bases(cluster):
    """Each half is stored for its herald alone, which is 2 ms, and the relay's likewise."""
    angles = [(0, 0), (24, 24), (0, 16), (0, 24), (0, 28), (3, 30)]
    body = f"""
        with connect():
            results = [
                pairs.create_measure(500, rotations_local=(0, near, 0), rotations_remote=(0, far, 0))
                if ME == "a" else pairs.recv_measure(500)
                for near, far in {angles}
            ]
        return [[each.measurement_outcome for each in row] for row in results]
    """
    bring_up_star(cluster, "hardware.fade_ms=4", "node.a.coherence_ms=40", "node.b.coherence_ms=40")
    for (near, far), a, b in zip(angles, *at_both_ends(cluster, body), strict=True):
        assert_rate(a, 0.5)
        assert_rate(np.not_equal(a, b), (1 - np.exp(-4 / 40) * cos((near - far) * pi / 16)) / 2)


def test_each_end_draws_its_own_random_bases(star):
    """Half of the pairs are then measured in different bases, and half of those differ."""
    body = """
        with connect():
            drawn = dict(random_basis_local=RandomBasis.XZ, random_basis_remote=RandomBasis.XZ)
            results = pairs.VERB_measure(400, **(drawn if ME == "a" else {}))
        return [each.raw_measurement_outcome for each in results]
    """
    assert 0.1 < np.not_equal(*at_both_ends(star, body)).mean() < 0.4


def test_a_remote_state_is_prepared_in_the_basis_that_is_reported(star):
    creator = """
        with connect() as node:
            results = pairs.create_rsp(30, random_basis_local=RandomBasis.XYZ)
            results += pairs.create_rsp(1, rotations_local=(0, 3, 0))
            node.flush()
            bits = [each.raw_measurement_outcome for each in results]
            return [(bit, node.shared_memory[bit._address, bit._index + 1]) for bit in bits]
    """
    receiver = """
        with connect(max_qubits=31):
            return [get_qubit_state(half) for half in pairs.recv_rsp(31)]
    """
    (*told, (_, unnamed)), states = results_of(star, a=creator, b=receiver)
    paulis = np.array([[[1, 0], [0, -1]], [[0, 1], [1, 0]], [[0, 1j], [-1j, 0]]])  # Y is opposite
    assert {basis for _, basis in told} == {0, 1, 2} and unnamed == -1
    for (bit, basis), state in zip(told, states, strict=False):
        assert np.array(state, complex) == pytest.approx((np.eye(2) + (-1) ** bit * paulis[basis]) / 2)


def test_drawn_circuits_end_in_the_states_of_netqasms_own_matrices(star):
    body = """
        from netqasm.lang.instr.flavour import VanillaFlavour
        from netqasm.util.quantum_gates import get_rotation_matrix

        def apply(matrix, *places):
            rest = np.moveaxis(state, places, range(len(places)))
            return np.moveaxis((matrix @ rest.reshape(len(matrix), -1)).reshape(2, 2, 2), range(len(places)), places)

        random, errors = np.random.default_rng(1), []
        for _ in range(20):
            with connect() as node:
                qubits, state = [Qubit(node) for _ in range(3)], np.eye(8)[0].reshape(2, 2, 2)
                for _ in range(60):
                    name = random.choice([*"XYZHKST", "rot_X", "rot_Y", "rot_Z", *["cnot", "cphase"] * 2])
                    a, b, _ = map(int, random.permutation(3))
                    if name.startswith("rot"):
                        getattr(qubits[a], name)(n := int(random.integers(1000)), 8)
                        state = apply(get_rotation_matrix(np.eye(3)["XYZ".index(name[-1])], n * np.pi / 256), a)
                    else:
                        matrix = VanillaFlavour().get_instr_by_name(name.lower())().to_matrix()
                        getattr(qubits[a], name)(*[qubits[b]][: len(matrix) // 4])
                        state = apply(matrix, *[a, b][: len(matrix) // 2])
                errors.append(abs(get_qubit_state(qubits[0], reduced_dm=False) - np.outer(state, state.conj())).max())
        return errors
    """
    assert results_of(star, a=body)[0] == pytest.approx([0] * 20, abs=1e-9)


def test_drawn_circuits_have_the_noise_of_stim(cluster):
    import stim

    random = np.random.default_rng(2)
    gates = {"H": "H", "S": "S", "X": "X", "K": "H_YZ", "cnot": "CX", "cphase": "CZ"}
    circuits = [
        [
            (str(name), random.permutation(3).tolist()[: 1 + (len(name) > 1)])
            for name in random.choice([*gates], 8)
        ]
        for _ in range(3)
    ]
    body = f"""
        results = []
        for circuit in {circuits}:
            with connect() as node:
                results.append(columns := [node.new_array(300) for _ in range(3)])
                with node.loop(300) as number:
                    qubits = [Qubit(node) for _ in range(3)]
                    for name, places in circuit:
                        getattr(Qubit, name)(*[qubits[place] for place in places])
                    for qubit, column in zip(qubits, columns):
                        qubit.measure(column.get_future_index(number))
        return results
    """
    bring_up_star(cluster, "hardware.swap_error=0.1", "hardware.readout_error=0.1")
    for circuit, columns in zip(circuits, *results_of(cluster, a=body), strict=True):
        theory = stim.Circuit()
        for name, places in circuit:
            theory.append(gates[name], places)
            if len(places) == 2:
                theory.append("DEPOLARIZE2", places, 0.1 * 15 / 16)
        theory.append("M", [0, 1, 2], 0.1)
        expected = theory.compile_sampler(seed=1).sample(200_000) @ [1, 2, 4]
        for outcome in range(8):
            assert_rate(np.transpose(columns) @ [1, 2, 4] == outcome, np.mean(expected == outcome))


HELD_UNTIL_BOTH_WAIT = """
import os
from swapchain.client.aio import Site

async def sleep_until(self, ms, sleep_until=Site.sleep_until, calls=iter([False, True])):
    if next(calls):
        os.unlink({file!r})
    await sleep_until(self, ms)

Site.sleep_until = sleep_until
"""


def test_a_run_repeats_from_its_seed(cluster):
    body = """
        with connect():
            drawn = dict(random_basis_local=RandomBasis.XZ, random_basis_remote=RandomBasis.CHSH)
            results = pairs.VERB_measure(40, **(drawn if ME == "a" else {}))
            halves, more = pairs.VERB_keep_with_info(5)
            bits = [each.measure() for each in halves] + [each.raw_measurement_outcome for each in results]
        return bits, [each.generation_duration for each in results + more]
    """
    runs = []
    cluster.run_first(HELD_UNTIL_BOTH_WAIT.format(file=str(cluster.path / "hold")))
    for number, seed in enumerate((1, 1, 2)):
        cluster.out = cluster.path / f"out{number}"
        cluster.hold_at(100)
        bring_up_star(cluster, f"seed={seed}", "hardware.link_fidelity=0.9")
        runs.append(at_both_ends(cluster, body, "--start-ms=1000"))
        cluster.down()
    assert runs[0] == runs[1] != runs[2]


def test_the_roles_file_places_the_parties(star):
    body = "with connect():\n    return pairs.VERB_keep()[0].entanglement_info.remote_node_id, pairs.conn.node_name"
    app = write_app(star, left=body.replace("VERB", "create"), right=body.replace("VERB", "recv"))
    (app / "roles.yaml").write_text("left: c\nright: a\n")
    assert launch(star, app, ()).stdout == '{"left": [1, "c"], "right": [0, "a"]}\n'


FOR_COLOUR_CENTRES = """
    from netqasm.sdk.transpile import NVSubroutineTranspiler
    with connect(compiler=NVSubroutineTranspiler) as node:
        Qubit(node).cnot(Qubit(node))
"""
REFUSED = {
    "no instruction crot_x": (FOR_COLOUR_CENTRES, "pass"),
    "needs recv_measure": ("with connect(): pairs.create_measure()", "with connect(): pairs.recv_keep()"),
    "needs recv_keep": ("with connect(): pairs.create_keep()", "with connect(): pairs.recv_measure()"),
    "waits too": ("Socket(ME, PEER).recv()", "Socket(ME, PEER).recv()"),
    "no form in JSON": ("return object()", "pass"),
    "a plain function": ("yield", "pass"),
    "out_of_time": (
        "work_for_long()\nwith connect() as node: [Qubit(node).measure() for _ in range(9)]",
        "pass",
    ),
}


@pytest.mark.parametrize("words", REFUSED)
def test_what_cannot_be_run_is_refused_by_name(star, words):
    a, b = REFUSED[words]
    done = launch(star, write_app(star, a=a, b=b), ())
    assert done.returncode and not done.stdout and words in done.stderr, done.stderr


def test_a_table_whose_rows_share_names_keeps_them_all():
    from swapchain.netqasm_backend.values import for_json

    class Table:
        """As in pandas, `to_dict` goes by the rows' names."""

        def __init__(self, names):
            self.names, self.index = names, SimpleNamespace(is_unique=len(set(names)) == len(names))

        def to_dict(self):
            return dict(zip(self.names, "ab", strict=True))

        def reset_index(self):
            return Table([0, 1])

    assert list(for_json(Table([0, 0])).values()) == ["a", "b"]
