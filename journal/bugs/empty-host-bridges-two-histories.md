# An empty host adopted a history that had been given up

**Found by** a tester of the hosts, who tried to break [an earlier fix](first-host-turns-sound-ones-away.md).

**How it showed.** Of three machines, one was sound, one had a folder from a history that a restore had given up, and one was empty. The sound host
was turned away, and again after the odd machine had been given the right backup. No data was lost, but emptying the machine that exited would have lost it.

**Cause.** Since that fix, neither of the first two exits, because one of three is no majority. The empty host had parted from neither, heard both, and stored
the higher epochs, which were of the history that had been given up. That side was then the larger.

**Fix.** A host takes in no reservations while two of the machines that answer have parted from each other. It says which two they are.

**Cost.** All three wait until the operator replaces a folder, or for `--wait` seconds. No host can tell which of the two is the right one.

**Test.** `test_an_empty_host_adopts_neither_of_two_histories` in `tests/cluster/test_backups_of_machines.py`.
