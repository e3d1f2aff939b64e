# A quick rolling restart stopped the whole cluster

**Found by** an outside check that restarted hosts in turn under load.

**How it showed.** With two machines that had nodes, one got SIGTERM within 2 s of the other's exit. All hosts stopped and audited. After the next start, six
traces had a gap, though no file had been touched.

**Cause.** A dead host's last heartbeat stays fresh for 2 s, and said that it was leaving. So the signal seemed to have gone to all.

The gap had its own cause. The restarted host found the others auditing, and gave them its files as the crash had left them, with no seals. It also wrote
`engine.json`, so the next start took the missing seals for lost records.

**Fix.** A host counts another as stopping with it only by a heartbeat that was sent after its own signal, and only while that one has not given up waiting.
A crashed host that joins an audit seals its traces first, if the rule of an ordinary start finds them whole.

**Cost.** Hosts that all get SIGTERM stop up to one heartbeat later.

**Test.** The last in `tests/cluster/test_spares_and_voters.py`, and `test_a_crashed_host_that_starts_during_the_audit_leaves_no_gap_in_its_traces` in `test_audit_faults.py`.
