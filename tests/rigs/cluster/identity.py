"""A short run, and the identity that its folder has."""

import json

SHORT = ["--set", "duration_ms=300", "--set", "warmup_ms=0", "--set", "fault=[]"]


def run_id(folder):
    return json.loads((folder / "run.json").read_text())["run_id"]
