"""Five quantum protocols in lockstep, with each party at its own site. Each prints the mean of its rounds:

swapchain up --out lab --speed auto
python examples/quantum_programs.py lab aspen beech clover
"""

import argparse
import random
from concurrent.futures import ThreadPoolExecutor
from math import pi
from statistics import fmean

from swapchain.client import Delivered, Opened, connect


def half_of(site, request):
    """This site's half of the request's one pair. Others may open before it, and be void."""
    halves, kept = {}, None
    for event in site.follow(request):
        if isinstance(event, Opened):
            halves[event.pair] = site.take(event)
        elif isinstance(event, Delivered):
            kept = halves.pop(event.pair)
    for void in halves.values():
        site.measure(void)
    return kept


def ask(site, peer):
    return half_of(site, site.submit(peer, kind="qubit"))


def get(site, peer):
    return half_of(site, site.accept(peer))


def correct(site, qubit, gates, bits):
    for gate, bit in zip(gates, bits, strict=True):
        if bit:
            site.apply(gate, qubit)


def chsh(site, me, names, shared):
    """The two bits should differ only if both settings are 1. S is four times the mean."""
    settings = shared.getrandbits(1), shared.getrandbits(1)
    half = get(site, names[0]) if me else ask(site, names[1])
    site.apply("ry", half, angle=[[0, pi / 2], [pi / 4, -pi / 4]][me][settings[me]])
    return site.measure(half) ^ (me and all(settings))


def teleport(site, me, names, shared):
    """The receiver undoes the random state's preparation, and should then find 0."""
    turns = [("ry", shared.uniform(0, pi)), ("rz", shared.uniform(0, 2 * pi))]
    if me == 0:
        half, sent = ask(site, names[1]), site.qubit()
        for gate, angle in turns:
            site.apply(gate, sent, angle=angle)
        site.apply("cnot", sent, half)
        site.send(names[1], bytes([site.measure(half), site.measure(sent, "X")]))
        return 0
    half = get(site, names[0])
    correct(site, half, "xz", site.receive(names[0]))
    for gate, angle in reversed(turns):
        site.apply(gate, half, angle=-angle)
    return site.measure(half)


def remote_cnot(site, me, names, shared):
    """From |+> at one site onto |0> at the other, after which the two should agree in X and in Z."""
    peer = names[1 - me]
    half, own = (get if me else ask)(site, peer), site.qubit()
    if me == 0:
        site.apply("h", own)
    site.apply("cnot", *((half, own) if me else (own, half)))
    site.send(peer, bytes([site.measure(half, "ZX"[me])]))
    correct(site, own, "zx"[me], site.receive(peer))
    return site.measure(own, shared.choice("XZ"))


def distil(site, me, names, shared):
    """One pair is spent to find bit flips in another, which should then agree in Z more often."""
    peer = names[1 - me]
    kept, spent = ((get if me else ask)(site, peer) for _ in range(2))
    site.apply("cnot", kept, spent)
    site.send(peer, check := bytes([site.measure(spent)]))
    bit = site.measure(kept)
    return bit if site.receive(peer) == check else None


def ghz(site, me, names, shared):
    """The first site joins its pairs with the two others. The three bits in X should have an even sum."""
    if me == 0:
        half, spent = ask(site, names[1]), ask(site, names[2])
        site.apply("cnot", half, spent)
        site.send(names[2], bytes([site.measure(spent)]))
    else:
        half = get(site, names[0])
    if me == 2:
        correct(site, half, "x", site.receive(names[0]))
    return site.measure(half, "X")


def play(protocol, folder, names, rounds):
    """The mean of 1 for each round whose bits have an even sum, and -1 for each other. None rejects a round."""
    app = f"q{random.getrandbits(48):x}"

    def party(me):
        shared = random.Random(1)
        with connect(folder, names[me], app, lockstep=True) as site:
            for peer in names[1:] if me == 0 else ():
                site.receive(peer)
            if me:
                site.send(names[0], b"attached")
            return [protocol(site, me, names, shared) for _ in range(rounds)]

    with ThreadPoolExecutor(len(names)) as threads:
        results = zip(*threads.map(party, range(len(names))), strict=True)
        return fmean((-1) ** sum(bits) for bits in results if None not in bits)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder")
    parser.add_argument("sites", nargs=3)
    parser.add_argument("--rounds", type=int, default=100)
    given = parser.parse_args()
    for each in (chsh, teleport, remote_cnot, distil, ghz):
        mean = play(each, given.folder, given.sites[: 3 if each is ghz else 2], given.rounds)
        print(f"{each.__name__:12}{mean:.3f}", flush=True)
