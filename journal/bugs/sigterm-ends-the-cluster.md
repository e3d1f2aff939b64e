# SIGTERM to one host ended the whole cluster

**Found by** an outside check of several machines. A reboot of one machine did what its power cut did not.

**Cause.** The host went to its audit, and every host ends when it sees another there.

**Fix.** A signalled host says so in its heartbeats. If all are signalled within five wall seconds, they stop as before. Otherwise
it exits without an audit, and the others treat it as lost. Ctrl-C still stops a whole `run`.

**Cost.** One host takes five wall seconds to stop, and exits with status 3.

**Test.** The three tests of SIGTERM in `tests/cluster/test_staying_alive.py`.
