# A backup of hosts that still ran 0.4.0 failed with no cause

**Found by** an outside check of the fix that keeps what a cluster has learnt.

**How it showed.** After an upgrade of the package, `backup` gave up after 60 s with "the connection was closed".

**Cause.** That fix replaced a request, and the old hosts did not know the new one.

**Fix.** `backup` asks for the hosts' version first, and names two ways that work. Keeping the old request would have been code for old programs alone.

**Cost.** Back up before upgrading the package.

**Test.** `test_hosts_of_another_version_are_named_at_once`.
