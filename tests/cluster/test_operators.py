"""Operators' acts on real files, drawn from a seed, while clients ask.

An act within the promises loses nothing. One beyond them may, but then the loss is said, the two sites still
agree, and all that is confirmed afterwards is kept. `SWAPCHAIN_OPERATOR_SEEDS=100` draws more.
"""

import os
import shutil
import subprocess
from contextlib import contextmanager
from random import Random
from threading import Event, Thread

import pytest
from rigs.cluster.lab import SITES, Lab

ACTS = 5
LOAD = '[load]\ndemand = "demand.csv"\n'


class Operator:
    """Each act begins and ends with the cluster up, and with both sites caught up."""

    def __init__(self, lab, seed):
        self.lab, self.dice, self.backups = lab, Random(seed), []

    def act(self):
        acts = [self.lose_one_file] * 3 + [self.back_up, self.restore, self.move, self.start_wrongly]
        act = self.dice.choice(acts) if self.backups else self.back_up
        print(act.__name__)
        act()
        self.lab.ask(2)
        assert self.lab.known() == self.lab.told

    def choose(self, *options):
        print(" ", choice := self.dice.choice(options))
        return choice

    @contextmanager
    def client_asking(self):
        """Each request that it hears of counts as told."""
        stop, errors = Event(), []

        def ask():
            try:
                while not stop.is_set():
                    self.lab.ask(1)
            except Exception as error:
                errors.append(error)

        (thread := Thread(target=ask, daemon=True)).start()
        yield
        stop.set()
        thread.join()
        assert not errors

    def stop(self):
        self.lab.kill_all() if self.choose("down", "kill") == "kill" else self.lab.down()

    def back_up(self):
        backup = self.lab.path / f"backup-{len(self.backups)}"
        if self.choose("live", "stopped") == "live":
            with self.client_asking():
                subprocess.run(["cp", "-a", self.lab.out, backup])  # files come and go meanwhile
            self.backups.append((backup, {}))
        else:
            self.stop()
            subprocess.run(["cp", "-a", self.lab.out, backup], check=True)
            self.backups.append((backup, dict(self.lab.told)))
            self.lab.up()

    def lose_one_file(self):
        lab, site = self.lab, self.choose(*SITES)
        how, when = self.choose("delete", "put back", "damage"), self.choose("running", "dead", "stopped")
        backup, _ = self.dice.choice(self.backups)
        offset = self.dice.random()

        def lose():
            if how == "delete":
                lab.delete(site)
            elif how == "put back":
                lab.put_back(site, backup)
            else:
                with (file := lab.files(site)[0]).open("r+b") as opened:
                    opened.seek(int(offset * file.stat().st_size) // 512 * 512)
                    opened.write(b"\xa5" * 512)

        if when == "stopped":
            self.stop()
            lose()
            lab.up()
            return
        with self.client_asking():
            pid = lab.status()["nodes"][site]["pid"]
            if when == "dead":
                lab.do("fault", lab.out, "kill", site)
            lose()
            if (
                when == "running" and how == "damage"
            ):  # which may have hit nothing, so the site is made to look
                lab.do("fault", lab.out, "kill", site)
            lab.do("fault", lab.out, "heal")
            lab.wait_for(lambda status: status["nodes"][site]["pid"] not in (None, pid), "it has restarted")

    def restore(self):
        lab, (backup, held) = self.lab, self.dice.choice(self.backups)
        self.stop()
        what = self.choose("the folder", "disks")
        target, source = (lab.out, backup) if what == "the folder" else (lab.out / "disks", backup / "disks")
        shutil.rmtree(target)
        subprocess.run(["cp", "-a", source, target], check=True)
        said = lab.up()
        known = lab.known()
        assert held.items() <= known.items()
        if known != lab.told:
            assert "Warning" in said
        # What is later in the run than this backup belongs to a history that has been given up.
        self.backups = self.backups[: self.backups.index((backup, held)) + 1]
        lab.told = known

    def move(self):
        self.stop()
        lab, moved = self.lab, self.lab.out.with_name(f"{self.lab.out.name}-moved")
        if self.choose("mv", "cp") == "mv":
            lab.out.rename(moved)
        else:
            shutil.copytree(lab.out, moved)
        lab.out = moved
        lab.up()

    def start_wrongly(self):
        lab = self.lab
        command = self.choose(
            ("run", "scenario.toml", "--out"), ("sim", "scenario.toml", "--out"), ("run", "--resume"),
            ("sim", "--resume"), ("up", "demo", "--out"),
        )  # fmt: skip
        if self.choose("up", "stopped") == "up":
            with self.client_asking():
                lab.do(*command, lab.out, status=2)
            return
        self.stop()
        before = contents(lab.out)
        lab.do(*command, lab.out, status=2)
        assert contents(lab.out) == before
        lab.up()


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.fixture
def lab(tmp_path):
    (tmp_path / "demand.csv").write_text("src,dst,clients,kind\na,b,2,measure\n")
    lab = Lab(tmp_path, LOAD)
    yield lab
    lab.dismantle()


@pytest.mark.parametrize("seed", range(int(os.environ.get("SWAPCHAIN_OPERATOR_SEEDS", "6"))))
def test_nothing_that_was_confirmed_is_lost_in_silence(lab, seed):
    operator = Operator(lab, seed)
    lab.up()
    lab.ask()
    for _ in range(ACTS):
        operator.act()
    lab.assert_keeps_all()
