# An heir whose `placement.json` was deleted could never join

**Found by** an outside check of the operator's tools, which followed the manual's advice for a damaged file.

**How it showed.** After a takeover and `down`, the heir's host was turned away for having another placement. With three machines the cluster stayed down.

**Cause.** A host takes another's placement only if that gives it every node whose trace it has. But the hosts offer the placement from before
any takeover, and an heir has inherited further traces.

**Fix.** A folder that records a takeover takes the offered placement without that test, which is there for folders of a release that stored none.

**Cost.** None.

**Test.** `test_an_heir_that_has_lost_the_placement_takes_the_others` in `tests/cluster/test_placement.py`.
