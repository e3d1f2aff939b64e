"""Lists the compiled functions in which the main job spends its time, for setup.py. It needs Linux's `perf`.

python benchmarks/hot_functions.py > src/swapchain/hot_functions.txt

Any other arguments go to `swapchain run` in place of `continental`.
"""

import subprocess
import sys
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

from swapchain import hot__mypyc

SHARE = 0.97  # of the compiled module's samples
START_UP_MS = 3000


def samples(arguments):
    with TemporaryDirectory() as scratch:
        data, swapchain = f"{scratch}/perf.data", Path(sys.executable).with_name("swapchain")
        run = swapchain, "run", *arguments, "--out", f"{scratch}/out"
        subprocess.run(
            ["perf", "record", "-D", str(START_UP_MS), "-o", data, *run], check=True, stdout=sys.stderr
        )
        report = (
            "perf",
            "report",
            "-i",
            data,
            "-q",
            "-F",
            "sample,sym",
            "--dso",
            Path(hot__mypyc.__file__).name,
        )
        lines = subprocess.check_output(report, text=True).splitlines()
    counts = Counter()
    for count, _, name in map(str.split, filter(None, lines)):
        counts[name.partition(".")[0]] += int(count)  # the compiler names its copies after a dot
    return counts


def main():
    counts, names, covered = samples(sys.argv[1:] or ["continental"]), [], 0
    for name, count in counts.most_common():
        if covered < SHARE * counts.total():
            names.append(name)
            covered += count
    print(*sorted(names), sep="\n")


if __name__ == "__main__":
    main()
