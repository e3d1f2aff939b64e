# A mirror that lacked writes in its middle passed for whole

**Found by** a tester of the fix for [spoilt mirrors](spoilt-mirror-vouched-for.md), who copied a backup over a running holder, or flipped a bit in a page's count of rows.

**Cause.** Each row was checked, but not that all rows were there. The same tester found that a machine that had been taken over could not come back with one damaged file.

**Fix.** The server checks the file's pages and that each site's writes follow on, when it starts and before each restore. A machine that comes back
salvages its files, and notes that its copy is in doubt.

**Cost.** A restore reads the mirror's file twice more.

**Test.** The last two in `tests/cluster/test_damaged_mirror.py`.
