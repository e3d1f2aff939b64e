# `up` and `down` made the audit forget some violations

**Found by** an outside check of the audit, by reading.

**How it showed.** A pair was forged to open at one end only, with no fault to explain it. `check` reported that, and after `up` and `down`
it no longer did.

**Cause.** Such a finding counts only if the nodes drained and no message was late. The audit knew that only of the folder's last use.

**Fix.** After an audit, each host notes in `host.json` the end of a use that met both conditions on all machines. Findings are kept by the
use in which their pair was planned, and count if that use is among those.

**Cost.** One more small write after the audit. Uses under earlier releases are not noted.

**Test.** `test_a_violation_is_still_one_after_up_and_down` in `tests/cluster/test_evidence.py`.
