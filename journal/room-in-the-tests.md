# How much room the tests leave

A test that needs most of a time limit on a quiet machine fails on a slower one. So we noted, for each wait and each command in a whole run of `.ci/run`, what share of its limit it had used.
The run had 32 cores to itself, apart from a few single tests.

| Test | Largest share of a limit | Where the time goes |
|---|---|---|
| The planted bugs of circuits, in `tests/audit/test_planted_bugs.py` | 0.38 of 300 s | A planted bug runs interpreted, and so does the planning of its circuits. |
| `test_no_command_fails[satellite_pass.toml]` | 0.30 of 300 s | `buy` plans the network many times. Before [its fix](bugs/buy-was-slow-on-a-pass.md), it overran the limit. |

No limit, workload or seed of a fault test was changed for this. With `CI=true`, a test that is skipped fails the run.

An earlier run shared its cores with ten times as many busy processes. Two of its failures came only from that load, as far as we can tell:

- A planted bug overran its 300 s.
- The bystanders' test with a destroyed machine failed, since a client gave up after 5 wall seconds of silence. We inferred that cause from its log, and have not reproduced it.
