"""How long `swapchain report` takes on a run, and how large its page is.

    python benchmarks/report_page.py [DIR]

Without a run folder, it first simulates `continental`. It times the whole command, both as a first report,
which audits the folder, and as a later one, which finds the audit's tables. Needs a quiet machine.
"""

import subprocess
import sys
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import monotonic

from swapchain.audit.saved import FILE
from swapchain.cores import usable_cores

SWAPCHAIN = Path(sys.executable).with_name("swapchain")
REPEATS = 3


def seconds(*arguments):
    started = monotonic()
    subprocess.run([SWAPCHAIN, *arguments], check=True, stdout=subprocess.DEVNULL)
    return monotonic() - started


def main():
    with TemporaryDirectory() as scratch:
        folder, page = Path(sys.argv[1] if sys.argv[1:] else f"{scratch}/run"), Path(scratch, "report.html")
        if not sys.argv[1:]:
            seconds("sim", "continental", "--out", folder)
        times = {"with the audit": [], "without it": []}
        for _ in range(REPEATS):
            (folder / FILE).unlink(missing_ok=True)
            for each in times.values():
                each.append(seconds("report", folder, "--out", page))
        print(f"The page has {page.stat().st_size / 1e6:.2f} MB. On {usable_cores()} cores it took:")
        for name, each in times.items():
            print(f"  {median(each):.1f} s {name} ({min(each):.1f} to {max(each):.1f})")


if __name__ == "__main__":
    main()
