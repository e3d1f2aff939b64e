# A host that waited to join silenced healthy machines

**Found by** a tester of the core, on a ring of five. The sites of two machines answered nothing for as long as a third waited for its mirror.

**Cause.** A host gives no grant before it runs. Machines with no link to it took that to mean that it had gone on without them.

**Fix.** Only a host whose nodes run can refuse a grant. A pair with a site on the starting machine still waits for its grant.

**Cost.** None.

**Test.** `test_a_host_that_waits_to_join_silences_no_site_of_another_machine` in `tests/cluster/test_same_pace.py`.
