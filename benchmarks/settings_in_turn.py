"""`settings_in_turn.py SECONDS "A=1,B=2 A=2 ..." HOSTS ROUND_TRIP_MS SCENARIO ...`: one run that changes its settings every 0.3 s."""
import glob, os, random, shutil, signal, subprocess, sys, tempfile, time
import numpy as np

NAMES = "inner border parts gap busy late write favour step".split()
OLD = {"old": "inner=4,border=4,parts=0,busy=1,late=999,step=9999", "oldgap": "parts=0,busy=1", "new": ""}
folder, out = tempfile.mkdtemp(dir="/dev/shm"), tempfile.mkdtemp()
command = [sys.executable, os.path.dirname(__file__) + "/hosts.py", *sys.argv[3:], "--set", "duration_ms=900000", "--keep-traces"]
command += [] if "--up" in command else ["--checkpoint-s", "0"]
run = subprocess.Popen(command, env=os.environ | {"XT": folder, "TMPDIR": out}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
settings, slots, began = sys.argv[2].split(), [], time.monotonic()
try:
    while time.monotonic() < began + 25:
        time.sleep(0.5)
        maps = [np.memmap(f, np.int64, "r+") for f in glob.glob(folder + "/*.notes") if os.path.getsize(f)]
        if any(m[16000064] > 700_000 for m in maps): break
    maps, end = [m for m in maps if m[16000064]], time.monotonic() + float(sys.argv[1])
    read = lambda: (np.mean([m[16000064] for m in maps]) / 1e6, time.monotonic())
    while time.monotonic() < end:
        row = {}
        for each in random.sample(settings, len(settings)):
            given = dict(x.split("=") for word in each.split(",") for x in OLD.get(word, word).split(",") if x)
            for m in maps: m[16000000 : 16000000 + len(NAMES)] = [int(given.get(name, -1)) + 1 for name in NAMES]
            time.sleep(0.08); a = read(); time.sleep(0.22); b = read()
            row[each] = (b[0] - a[0]) / (b[1] - a[1])
        slots.append([row[each] for each in settings])
finally:
    os.killpg(run.pid, signal.SIGKILL); time.sleep(1.5); shutil.rmtree(folder); shutil.rmtree(out, ignore_errors=True)
speeds = np.array(slots[1:]); shares = speeds / speeds.mean(1, keepdims=True)
print(*sys.argv[3:], f": speed {speeds[:, 0].mean():.2f}, {len(slots)} rounds, +-{100 * shares.std(0).mean() / len(slots) ** 0.5:.0f}:", "; ".join(f"{s} {100 * (v / shares[:, 0].mean() - 1):+.0f}" for s, v in zip(settings, shares.mean(0))))
