"""Times ways to shorten a site's wait for its sync, in turn: `python benchmarks/sync_variants.py ROUNDS [SCENARIO]`.

-  as it is        n  no gap between syncs         w  a waiting site ends the gap      o  two syncs overlap
d  a site waits in the cores' queue, at its head   p  sites have a head start of 4 ms  m  the folder is in memory
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

rates = {variant: [] for variant in os.environ.get("VARIANTS", "- n w no d nd wd ndp m").split()}
for _ in range(int(sys.argv[1])):
    for variant, its in rates.items():
        with TemporaryDirectory(dir="/dev/shm" if variant == "m" else None) as folder:
            run = [Path(sys.executable).with_name("swapchain"), "run", *(sys.argv[2:] or ["continental"])]
            run += ["--set=duration_ms=6000", "--checkpoint-s=0", f"--out={folder}/run"]
            environment = os.environ | {"SWAPCHAIN_SYNCS": variant.replace("m", "n")}
            subprocess.run(run, env=environment, check=True, capture_output=True, timeout=120)
            its.append(round(json.loads(Path(folder, "run/summary.json").read_text())["delivered_per_wall_s"]))
for variant, its in rates.items():
    print(f"{variant:4} {median(its):7,.0f}", *its)
