"""An experiment: runs `continental` once for each argument, which is a list of settings of the environment."""
import glob, json, os, resource, shutil, subprocess, sys
for variant in sys.argv[2:]:
    shutil.rmtree("/tmp/p", ignore_errors=True); shutil.rmtree("/tmp/turn-times", ignore_errors=True); os.makedirs("/tmp/turn-times")
    env = dict(x.split("=") for x in variant.split(","))
    r = subprocess.run([".venv/bin/swapchain", "run", "continental", "--out", "/tmp/p", "--set", f"duration_ms={sys.argv[1]}"], env=os.environ | env, capture_output=True, text=True, timeout=100)
    if r.returncode: print(r.stdout[-300:], r.stderr[-300:]); continue
    s = json.load(open("/tmp/p/summary.json"))
    print(variant, *[f"{s[k]:.2f}" for k in ("speed", "wall_s", "startup_wall_s", "audit_wall_s", "cpu_s")])
    rows = [list(map(int, open(f).read().split())) for f in glob.glob("/tmp/turn-times/*")]
    for site in (0, 1) if rows else ():
        t = [sum(c) for c in zip(*[r for r in rows if r and r[0] == site])]
        print(" ", t[1] // (120 if site else 750), sum(t[3::2]), [round(a / max(b, 1) / 1000, 1) for a, b in zip(t[2::2], t[3::2])])
