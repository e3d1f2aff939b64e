# Machines that changed ranks started empty

**Found by** an outside check of the operator's tools.

**How it showed.** With the hosts file in another order, three machines each made a new `host-N` beside their own, and the cluster served without a ledger. If all had moved, it began a new run.

**Cause.** Each rank has its own folder, so the check of a used folder's rank never fired. Addresses cannot tell, since a replacement may have a new one.

**Fix.** An empty host with no leader exits with status 2 if a folder beside its own has ledgers, and the host of that rank is empty too. Refusing any used folder beside an empty one lost, since machines may share a file system. It costs nothing.

**Test.** `test_machines_that_have_changed_ranks_do_not_start_empty`.
