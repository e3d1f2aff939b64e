# A host that was turned away had already changed its folder

**Found by** a tester of the operator's tools. The new release's `up` for a lost machine of a live 0.2.0 cluster was refused with status 2, but had raised
the format of `mirrors.db`. The old release could then no longer start that machine.

**Cause.** A host compared itself with the others only after it had opened its mirror server, and written `cluster.json`, `key` and `host.log`.

**Fix.** Before it writes in a used folder, a host looks whether others are up, and listens for a heartbeat of one that has started. If that one differs,
it is refused there and then. The format of `mirrors.db` is now raised by the first write, and not by opening it.

**Cost.** A start in a used folder takes up to half a wall second longer if a machine is dead, and two if a host is there but sends no heartbeat.

**What is left.** A host that is up before those that differ from it has written its own notes by the time that it hears them. Its ledgers and mirrors keep their formats.
`test_so_does_one_that_had_started_before_the_others` is expected to fail. With the same key, only `cluster.json` gets other contents.

**Test.** `tests/cluster/test_turned_away.py`.
