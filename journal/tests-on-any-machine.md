# Tests on a fast machine and on a busy one

`run` became unbounded and `up --speed auto` reached 20, and tests that had counted on slowness began to race with the
cluster. To find the opposite kind too, we ran the suite with 32 workers on 8 cores, and the tests with real processes
with 15 workers on 5 cores. Each failure was traced to its cause.

| Failure | Cause | Change |
|---|---|---|
| Three tests of a full disk | The demo writes about 0.8 MB of traces in a simulated second, so at speed 20 it filled the 96 MB disk by itself. | The disk has 2 GiB, and is remounted smaller when the test fills it (026ccd0). |
| A host vanished during `down`, with an empty log | Two threads each registered SQLite's file interface for long paths, and Python freed one. | A lock (b83a8e4). |
| The witness reported lost events | Reading the recalled histories kept its loop busy for three seconds, and it took the time since its last look for quiet. | It looks again first (3f4c56f). |
| A shrunk case still had 10 of 11 nodes | Shrinking had one minute of wall time. | It has three minutes of CPU time; the two tested bugs need 10 and 20 s (834ec7e). |
| Two tests waited in vain for a delivery | Their runs of 4 and 8 s were over before two `status` commands had run. | `Rig.first_delivery` asks from within the test (60afe3c). |

The vanished host first looked like a fault of the new dispatcher, since it died just after its nodes were killed. The
kernel's log had a jump to address 0 in a thread, the files' times put that inside the moving of the write log, and only
the test with a long `--out` had failed. `functools.cache` does not stop two threads from both running a function. With a
delay in that function, the new test died of SIGSEGV.

## Choices

- **A growing disk, and not a slow cluster.** A fixed speed of 1 only postpones the race, to about two minutes, and
  takes full speed out of these tests. One test does use it, because its audit must fit in memory.
- **A limit on each file, and not a pace for every endless run.** The tests that kill nodes are worth most at full speed.
  With `RLIMIT_FSIZE` at 256 MiB, a cluster whose test hangs stops as it does on a full disk.
- **The pace is tested against a clock of the test's own** (060936e). A window of 2.4 s measured to 1% allows the host a delay of
  24 ms. That test had not failed, but a longer window would only have made its failure rarer. On a real cluster, `status`
  must reach the given speed, and the summary must not exceed it.
- **The number of workers is ours.** With psutil installed, xdist counts the machine's cores and ignores `taskset`.
- **Only a missing program fails CI.** CI can install a program, but it cannot allow user namespaces.

A false alarm: nearly all guard tests failed in the first overloaded run. They start pytest themselves, and had inherited
`-n 8` from `PYTEST_ADDOPTS`, which changes how a failure is printed (1113b3c).

## Afterwards

The tests with real processes all passed (366) with 10 workers on 4 cores, beside a whole `.ci/run`. No overloaded run
showed a hang of the engine or a violation. On 2 cores, `.ci/run` took 14 minutes, not counting the build.

## Conditions that are true too early, and runs that end too soon

The test of a live audit that loses a machine failed once, waiting for "the rounds go on". It first waited until some trace began with a page
of zeros, which it took for a dropped one. But a new trace is 64 kB of zeros until its node writes. We ran that part eight times on a
loaded machine and looked at what had ended the wait: all eight times it was a file with no record at all, and the audit had had no round. The test
then asked for more rounds than zero, and also that zero be more than zero. In all eight the rounds did go on, so the product was not at fault. When the test
passed, it had been lucky enough to poll after the nodes' first records. `is_dropped` now wants a record after that page, and
reads the page after it has seen that record.

Some twenty tests had to act on a run of three simulated seconds before it ended, and bought their time with a low `--speed`.

| Option | Why not, or why |
|---|---|
| A lower speed still | It makes the race rarer and every run longer. That test ran at 0.015. |
| An endless run, and `down` | These tests compare every trace with `sim`'s, so the run must have its own end. |
| Stop simulated time until the test has acted | A checkpoint needs a later time than the last one, and so does a round. |
| Let time creep, from a point near the end | Chosen: `Rig.hold_at`. At a millisecond for each wall second, the run outlasts the timeout for a hang. On a quick machine the test has acted before that point, and nothing changes. |

Three smaller ones came from reading the rest. Stopping all of a machine's processes missed a child that was forked meanwhile, which could delete a file
under the copy that the test then made. One test read the time through `status`, whose start could use up the survivor's reservation. And one took a
heartbeat for fresh.
