"""A policy with a cut-off, which a test lets it come by in some way, and a sweep of it in a new process."""

import subprocess
import sys
from pathlib import Path

KEYS = ["protocol.policy=mine:policy", "duration_ms=300", "warmup_ms=100", "hardware.link_success=0.3"]
POLICY = """
from swapchain.policies import Discard, swap_asap
{top}

def policy(view):
    {inner}
    old = [segment for segment in view.left + view.right if segment.age > longest]
    yield from map(Discard, old) if old else swap_asap.policy(view)
"""
LONG, SHORT = 1_000_000, 2_000


def write_policy(top, inner, file="mine.py"):
    Path(file).write_text(POLICY.format(top=top, inner=inner))


def python(code):
    done = subprocess.run([sys.executable, "-c", f"import swapchain\n{code}"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def sweep(out, policy="'mine:policy'"):
    keys = f"{dict(key.split('=') for key in KEYS)} | {{'protocol.policy': {policy}}}"
    return f"print(swapchain.run_sweep('line8', {{}}, {keys}, seeds=1, jobs=1, out={out!r})['pairs_per_sim_s'][0])\n"


def logged(out):
    return len(Path(out, "runs.jsonl").read_text().splitlines())
