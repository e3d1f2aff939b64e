"""Whatever befalls the sites and the connections, a message comes once and in order, or its reader is told once."""

from base64 import b64decode, b64encode
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from random import Random

import pytest

LAST_FAULT_MS = 700


class Program:
    """It may leave a connection whose commands arrive later, or whose answers never do."""

    def __init__(self, lab, site):
        self.lab, self.site = lab, site
        self.link = self.boot = self.pending = None
        self.name, self.refs, self.stale = "0", 0, []

    def command(self, type, **fields):
        self.refs += 1
        return {"type": type, "ref": self.refs, **fields}

    def step(self, mishap):
        if not self.link or self.link.closed:
            if not self.lab.is_up(self.site):
                return
            self.link, self.pending = self.lab.connect(self.site, client=self.name, ref=0), None
            boot = self.link.heard[0]["boot"]
            if self.boot not in (None, boot):
                self.on_restart()
            self.boot = boot
            self.link.send("ping", ref=0)
            self.lab.exchange()
        if mishap == "woken" and self.stale:
            link, command = self.stale.pop()
            with suppress(OSError):
                link.send(**command)
        elif mishap == "broken":
            self.link.close()
        elif mishap == "deaf":
            self.link = None
        elif self.pending:
            if answer := self.link.answer(self.pending["ref"]):
                self.pending = None
                self.on_answer(answer)
        elif command := self.next_command():
            if mishap == "held":
                self.stale.append((self.link, command))
                self.link = None
            else:
                self.link.send(**command)
                self.pending = command


class Sender(Program):
    def __init__(self, lab):
        super().__init__(lab, "aspen")
        self.number, self.wanted, self.is_begun, self.confirmed = 1, 0, False, []

    def next_command(self):
        self.is_begun = self.number <= self.wanted
        data = b64encode(b"%d" % self.number).decode()
        return self.is_begun and self.command("send", peer="beech", data=data, number=self.number)

    def on_answer(self, answer):
        assert answer["type"] == "done"
        self.confirmed.append(self.number)
        self.on_restart()

    def on_restart(self):
        self.number, self.is_begun = self.number + self.is_begun, False


class Reader(Program):
    def __init__(self, lab):
        super().__init__(lab, "beech")
        self.got, self.told, self.log = 0, False, []
        self.notices = Counter()  # by program

    def next_command(self):
        return self.command("receive", peer="aspen", reader=self.name, got=self.got, told=self.told)

    def on_answer(self, answer):
        self.got = answer["ref"]
        self.notices[self.name] += "reason" in answer
        self.log.append(answer.get("reason") or int(b64decode(answer["data"])))

    def on_restart(self):
        self.told = True
        self.notices[self.name] += 1
        self.log.append("message_lost")

    def end(self):
        """The next step is a new program's, which knows nothing of the past."""
        if self.link and not self.link.closed:
            self.link.send(**self.command("withdraw", peer="aspen", reader=self.name, got=self.got))
            self.lab.exchange()
            self.link.close()
            self.name, self.boot, self.told = f"{self.refs}", None, False


def draw_faults(random):
    """And the number of restarts among them."""
    faults, restarts = [], 0
    for at_ms in sorted(random.sample(range(20, LAST_FAULT_MS, 40), 6)):
        at_ms += random.uniform(0, 9)
        if random.random() < 0.5:
            nodes = random.choice([["aspen"], ["beech"], ["aspen", "beech"]])
            what, restarts = f"do='{random.choice(['kill', 'kill', 'wipe'])}', nodes={nodes}", restarts + 1
            faults.append(f"{{at_ms={at_ms:.1f}, {what}, for_ms={random.randint(1, 30)}}}")
        else:
            links = random.choice([[["aspen", "n1"]], [["n1", "aspen"]]])
            what = f"do='cut', links={links}, one_way=true"
            faults.append(f"{{at_ms={at_ms:.1f}, {what}, for_ms={random.randint(5, 150)}}}")
    return f"fault=[{', '.join(faults)}]", restarts


@pytest.mark.parametrize("seed", range(30))
def test_each_message_comes_once_and_in_order_or_the_reader_is_told_once(make_lab, seed):
    random = Random(seed)
    faults, restarts = draw_faults(random)
    lab = make_lab(faults, f"seed={seed}", f"channel.loss={random.choice([0, 0.1])}")
    sender, reader, rate = Sender(lab), Reader(lab), random.choice([0.01, 0.05, 0.3])
    back_at = 0
    while lab.now_ms < LAST_FAULT_MS + 200:
        sender.wanted += random.random() < rate
        if random.random() < 0.01:
            reader.end()
            back_at = lab.now_ms + random.uniform(0, 200)
        for program in (sender, reader) if lab.now_ms >= back_at else (sender,):
            program.step(random.choice(["woken", "broken", "deaf", "held", *[None] * 80]))
        lab.wait(1)
    lab.wait(500)
    sender.wanted += 2

    def has_read_all():
        sender.step(None)
        reader.step(None)
        return sender.wanted in reader.log

    lab.until(has_read_all)
    log = reader.log
    places = [(-1, 0)] + [(place, each) for place, each in enumerate(log) if each != "message_lost"]
    for (place, earlier), (next_place, later) in pairwise(places):
        assert earlier < later, log
        assert next_place > place + 1 or not any(earlier < each < later for each in sender.confirmed), log
    assert max(reader.notices.values()) <= restarts, log
