"""`critical_path.py HOSTS ROUND_TRIP_MS SCENARIO ...`: hosts.py, with the cores' shares and the chain of waits that sets the pace."""
import bisect, collections, glob, os, random, re, shutil, subprocess, sys, tempfile, time
import numpy as np

folder = tempfile.mkdtemp(dir="/dev/shm")
run = subprocess.Popen([sys.executable, os.path.dirname(__file__) + "/hosts.py", *sys.argv[1:]], env=os.environ | {"XT": folder}, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

def family():
    kids = collections.defaultdict(list)
    for f in glob.glob("/proc/[0-9]*/stat"):
        try: kids[int(open(f).read().rpartition(")")[2].split()[1])].append(int(f.split("/")[2]))
        except OSError: pass
    found = [(run.pid, 0)]
    for pid, depth in found: found += [(k, depth + 1) for k in kids[pid]]
    return dict(found)

def cpu(pids):
    out = {}
    for pid in pids:
        try: out[pid] = time.clock_gettime((~pid << 3) | 2), time.monotonic()
        except OSError: pass
    return out

def maps(): return [np.memmap(f, np.int64, "r+") for f in sorted(glob.glob(folder + "/*.notes")) if os.path.getsize(f)]
def rows(m): return np.array(m[16 : 16 + 5 * min(m[0], 2_990_000)]).reshape(-1, 5)
def trace(seconds):
    ms = maps()
    for m in ms: m[0] = 0; m[8] = 1
    time.sleep(seconds)
    for m in ms: m[8] = 0
    time.sleep(0.01)
    return [r for m in ms if len(r := rows(m))]

while run.poll() is None and not any((r[r[:, 1] == 1, 4] > 900_000).any() for r in trace(0.02)): time.sleep(0.2)
pids = family()
batch = {p for p in pids if os.path.exists(f"/proc/{p}") and os.sched_getscheduler(p) == os.SCHED_BATCH}
before = cpu(pids); T = 2.0; hosts = trace(T); after = cpu(pids)
out, err = run.communicate(); shutil.rmtree(folder)
print(re.sub(r", \d+ per simulated", "", out.strip()) or err[-500:])
hosts = [np.asfortranarray(h[np.argsort(h[:, 0], kind="stable")]) for h in hosts]
every = np.concatenate(hosts); of = lambda k: every[every[:, 1] == k]
cores = len(os.sched_getaffinity(0))
bridges, appenders = set(-of(12)[:, 2]), set(-of(10)[:, 2])
use = collections.Counter()
for p in after.keys() & before.keys():
    kind = "bridge" if p in bridges else "append" if p in appenders else "nodes" if p in batch else f"d{pids[p]}"
    use[kind] += 100 * (after[p][0] - before[p][0]) / (after[p][1] - before[p][1]) / cores
q = hosts[0][hosts[0][:, 1] == 1, 4]; sim = (np.median(q[-200:]) - np.median(q[:200])) / 1e6
print(" cpu%", " ".join(f"{k} {v:.1f}" for k, v in use.most_common() if v > 0.2), f"idle {100 - sum(use.values()):.0f} spin", [int(h[h[:, 1] == 9, 3].sum() / T / 1e7 / cores * len(hosts)) for h in hosts])
print(f" speed {sim / T:.2f}; per sim ms: turns {len(of(2)) / sim / 1e3:.0f} writes {len(of(11)) / sim / 1e3:.1f} waits {len(of(4)) / sim / 1e3:.1f} syncs {len(of(10)) / sim / 1e3:.1f} (us {np.percentile(of(10)[:, 3], [50, 90, 99]) // 1000}) packets {len(of(12)) / sim / 1e3:.1f}")

index = collections.defaultdict(list)
for n, h in enumerate(hosts):
    for t, k, who, a, b in h.tolist():
        if k == 1: index["q", n, a].append((t, who, b))
        elif k in (2, 5): index["b", n, who].append((t, k))
        elif k == 11: index["w", n, who].append((t,))
        elif k == 14: index["B", n].append((t, a))
        elif k == 13: index["A", n, a].append((t,))
        elif k == 10: index["o", n].append((t,))
        elif k == 6: index["r", n, b].append((t, a)); index["l", n, a].append((t, who, b))
        elif k == 7: index["s", b].append((t, n))
        elif k == 8: index["in", n].append((t, b)); index["in", n, a].append((t, b))
for k in index:
    if k[0] == "s": index[k].sort()
def last(t, *key):
    found = index[key]; at = bisect.bisect_left(found, (t,))
    if not at: raise LookupError
    return found[at - 1]
spent, count = collections.Counter(), collections.Counter()
def add(kind, since):
    global t
    spent[kind] += t - since; count[kind] += 1; t = since
t, start = every[:, 0].max(), every[:, 0].min()
while t > start + 3e7:
    n = random.randrange(len(hosts)); h = hosts[n]; t, _, who, _, _ = h[max(np.searchsorted(h[:, 0], t - 1000) - 1, 0)].tolist(); place = first = -1
    try:
        while True:
            if who >= 0:
                then, k = last(t, "b", n, who); add("turn", then)
                if k == 5:
                    w = last(t, "w", n, who)[0]; bs = index["B", n]
                    if bs:
                        b0, b = bs[bisect.bisect_left(bs, (w,))]; own = index["o", n][bisect.bisect_left(index["o", n], (b0,))][0]
                        add("resume", last(t, "A", n, b)[0]); add("copies", min(own, t)); add("sync", b0)
                    add("batch", w)
                else: place = who; then, who, first = last(t, "q", n, who); add("queue", then)
            elif -who in bridges:
                then, until = last(t, "in", n)
                if index["in", n, place] and (own := last(t, "in", n, place))[0] > then - 200_000: then, until = own
                sent, n = last(then, "s", until); add("wire", sent)
                link = index["l", n, last(t, "r", n, until)[1]]; at = bisect.bisect_left(link, (t,)) - 1
                while at and (link[at][2] > until or (link[at - 1][2] > first + 600 and not index["s", link[at - 1][2]])): at -= 1
                then, who, _ = link[at]; add("gap", then)
            else: raise LookupError
    except LookupError: count["lost"] += 1
print(" path", " ".join(f"{k} {100 * v / sum(spent.values()):.0f}% ({count[k]}x{v / count[k] / 1e3:.0f}us)" for k, v in spent.most_common()), "lost", count["lost"])

lat=[index["A",n,b][0][0]-t for n in range(len(hosts)) for t,b in index["B",n] if index["A",n,b]]
if lat: print(" confirm us", np.percentile(lat,[50,90,99,100])//1000)
