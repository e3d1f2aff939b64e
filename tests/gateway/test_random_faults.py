"""Two clients that submit, use and cancel at random, over lossy links, while their sites crash in turn."""

import random

import pytest
from rigs.gateway.lab import VERDICTS

CALM_FROM_MS = 1800


class Program:
    """Reconnects as the protocol says, and sends every key again."""

    def __init__(self, lab, site, peer):
        self.lab, self.site, self.peer = lab, site, peer
        self.requests = {}
        self.heard = []
        self.client = lab.connect(site)

    def submit(self, key, **terms):
        self.requests[key] = terms
        self.send("submit", peer=self.peer, key=key, **terms)

    def send(self, type, **fields):
        if not self.client.closed:
            self.client.send(type, **fields)

    def step(self):
        for message in self.client.heard:
            self.heard.append(message)
            if message["type"] == "opened":
                self.send("measure", pair=message["pair"], basis="Z")
        self.client.heard.clear()
        if self.client.closed and self.lab.is_up(self.site):
            self.client = self.lab.connect(self.site, after={self.peer: len(self.verdicts())})
            for key, terms in self.requests.items():
                self.submit(key, **terms)

    def verdicts(self):
        return [
            (m["cursor"], m["type"], m["request"], m.get("pair")) for m in self.heard if m["type"] in VERDICTS
        ]

    def requests_of(self, type):
        return {message["request"] for message in self.heard if message["type"] == type}


def random_faults(rng):
    """Only one site ever loses its disk, so no ledger is lost."""
    forgetful, faults = rng.choice(["aspen", "fern"]), []
    for _ in range(5):
        site, at_ms = rng.choice(["aspen", "fern"]), rng.randrange(50, 1500)
        do = rng.choice(["kill", "pause", "partition", *["wipe", "rollback"] * (site == forgetful)])
        more = f", to_ms={rng.randrange(at_ms)}" if do == "rollback" else ""
        faults.append(f"{{at_ms={at_ms}, do='{do}', nodes=['{site}'], for_ms={rng.randrange(5, 200)}{more}}}")
    return f"fault=[{', '.join(faults)}]"


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 10, 28])
def test_both_programs_end_with_one_history(make_lab, seed):
    rng = random.Random(seed)
    lab = make_lab(f"seed={seed}", "channel.loss=0.01", "channel.jitter_ms=0.3", random_faults(rng))
    programs = Program(lab, "aspen", "fern"), Program(lab, "fern", "aspen")
    while lab.now_ms < CALM_FROM_MS + 1500:
        program, roll = rng.choice(programs), rng.random()
        if lab.now_ms < CALM_FROM_MS and roll < 0.05:
            kind, pairs = rng.choice(["keep", "measure"]), rng.randrange(1, 20)
            program.submit(str(lab.now_ms), kind=kind, pairs=pairs, deadline_ms=rng.randrange(100, 600))
        elif roll < 0.07 and program.requests:
            program.send("cancel", peer=program.peer, key=list(program.requests)[-1])
        lab.wait(2)
        for program in programs:
            program.step()

    here, there = (program.verdicts() for program in programs)
    assert here == there
    assert [verdict[0] for verdict in here] == list(range(1, len(here) + 1))
    for program in programs:
        assert (
            program.requests_of("accepted") == program.requests_of("ended") >= program.requests_of("status")
        )
    assert len(programs[0].requests_of("ended")) > 5
    lab.finish()
