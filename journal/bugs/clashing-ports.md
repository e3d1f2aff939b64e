# Clashing ports and the first release's hosts got unclear errors

**Found by** a tester of the operator's tools. Two hosts on one address with neighbouring ports failed only after the start, with status 3. And `status`
and `down` said only that no host answers to a live cluster of release 2da377c.

**Cause.** The hosts file was checked only for equal ports, though a host also takes the next. That release's hosts do not speak TLS.

**Fix.** The hosts file is refused with status 2 and the line's number. For a folder of format 1, the message says that only that release's commands reach its hosts.

**Cost.** None. Two different names of one machine still clash only at the start, since names are resolved on each machine.

**Test.** `test_a_bad_hosts_file_names_the_cause` in `tests/cluster/test_components.py`, and the last in `tests/cluster/test_turned_away.py`.
