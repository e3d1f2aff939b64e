"""The built-in link models, against a density matrix of their optics that shares no formula with them."""

from collections import defaultdict
from itertools import product
from math import factorial, prod, sqrt
from random import Random

import numpy as np
import pytest
from numpy.polynomial.hermite_e import hermegauss

from swapchain.scenario.heralding import Fibre, double_click, single_click

ONE, X, Y, Z = np.eye(2), np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])


def photon(side, window, seen, visibility):
    """Its amplitude in each mode: (detector or loss, window, shape). The second node's shape overlaps the first's."""
    shapes = {0: sqrt(visibility), 1: sqrt(1 - visibility)} if side else {0: 1}
    modes = {(2 + side, window, 0): sqrt(1 - seen)}
    for detector, (shape, overlap) in product((0, 1), shapes.items()):
        modes[detector, window, shape] = sqrt(seen / 2) * overlap * (-1) ** (side * detector)
    return modes


def heralded(amplitudes, window_of_spin, windows, seen, visibility, dark):
    """The two spins' state, times its chance, once each window has had one click and the correction is applied."""
    spins_by_light = defaultdict(lambda: np.zeros(4, complex))
    for spins in product((0, 1), repeat=2):
        sent = [(side, window_of_spin[spin]) for side, spin in enumerate(spins) if spin in window_of_spin]
        for ways in product(*(photon(side, window, seen[side], visibility).items() for side, window in sent)):
            light = tuple(sorted(mode for mode, _ in ways))
            bunching = sqrt(prod(factorial(light.count(mode)) for mode in set(light)))
            amplitude = amplitudes[0][spins[0]] * amplitudes[1][spins[1]] * prod(each for _, each in ways)
            spins_by_light[light][2 * spins[0] + spins[1]] += amplitude * bunching
    state = np.zeros((4, 4), complex)
    for (light, spins), clicked in product(spins_by_light.items(), product((0, 1), repeat=windows)):
        chance = 1
        for detector, window in product((0, 1), range(windows)):
            clicks = 1 if any(mode[:2] == (detector, window) for mode in light) else dark
            chance *= clicks if clicked[window] == detector else 1 - clicks
        corrected = np.kron(Z if sum(clicked) % 2 else ONE, X) @ spins
        state += chance * np.outer(corrected, corrected.conj())
    return state


def assert_twirled(answer, state):
    success = np.trace(state).real
    eigenvalues = [
        sign * np.trace(np.kron(p, p) @ state).real / success for sign, p in ((1, X), (-1, Y), (1, Z))
    ]
    assert answer.success == pytest.approx(success, rel=1e-9)
    assert answer[2:] == pytest.approx(eigenvalues, abs=1e-9)


def drawn(seed):
    rng = Random(seed)
    link = Fibre("a", "b", rng.uniform(0, 80), 0.2, 1)
    devices = {
        key: rng.uniform(0.05, 1) for key in ("visibility", "efficiency", "detector_efficiency", "station")
    }
    devices["dark_counts"] = rng.choice((0, 1e-5, 0.1))
    ways = devices["station"], 1 - devices["station"]
    seen = [
        devices["efficiency"] * devices["detector_efficiency"] * 10 ** (-0.02 * link.km * way) for way in ways
    ]
    return rng, link, devices, (seen, devices["visibility"], devices["dark_counts"])


@pytest.mark.parametrize("seed", range(12))
def test_two_photon_heralding_is_its_optics(seed):
    _, link, devices, optics = drawn(seed)
    assert_twirled(double_click(link, **devices), heralded([[sqrt(0.5)] * 2] * 2, {0: 0, 1: 1}, 2, *optics))


@pytest.mark.parametrize("seed", range(12))
def test_one_photon_heralding_is_its_optics(seed):
    rng, link, devices, optics = drawn(seed)
    alpha, spread, seen = rng.uniform(0.01, 0.5), rng.choice((0, 0.6)), optics[0]
    odds = [alpha / (1 - alpha) * min(seen) / each for each in seen]
    first, second = (np.sqrt([1 / (1 + each), each / (1 + each)]) for each in odds)
    points, weights = hermegauss(20)
    states = [heralded([first, second * [1, np.exp(1j * spread * at)]], {1: 0}, 1, *optics) for at in points]
    answer = single_click(link, alpha, phase_noise_rad=spread, **devices)
    assert_twirled(answer, np.average(states, axis=0, weights=weights))
