"""Runs Spin on the models in models/."""

import re
import subprocess

from rigs import ROOT

MODELS = ROOT / "models"


def broken_property(folder, model, switches, optimise="-O0"):
    """The first property that Spin finds broken, or None after a search that was complete."""

    def run(*command):
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    run("spin", "-a", *(f"-D{switch}" for switch in switches.split()), MODELS / f"{model}.pml")
    run("gcc", "-w", optimise, "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=4096", "-o", "pan", "pan.c")
    report = run("./pan", "-E", "-n", "-w23")  # -E: a chain that is over has no next step
    if broken := re.search(r"assertion violated (\w+) ", report):
        return broken[1]
    assert "errors: 0" in report, report
    assert not re.search("Search not completed|too small|out of memory", report), report
    return None
