# Wipes fired again where no checksum showed that the log had gone back

**Found by** an outside check of the operator's tools, which tried to break [an earlier fix](wipes-fire-again.md).

**How it showed.** Two wipes with `--when` had fired seconds apart, one at each end of a ledger. Both fired again at one moment and destroyed the
ledger, in two cases. In one, the fault log of a folder of 0.2.0 was deleted. In the other, a backup from before the wipes was unpacked over the folder.

**Cause.** A host on its own doubted its log only if `traces/faults.sums` contradicted it. The earlier release has no such file. The backup set it back
together with the log, and left the newer `faults/live.json` in place.

**Fix.** A host doubts the faults so far if its folder is a copy. On one machine it also does if the folder has no checksum, unless the log has as many
faults as the last summary counted. It notes them in `faults/doubted.json`, since the next start could no longer tell. A host on its own now makes
`faults.sums` as it starts, so that a crash leaves no doubt.

**Cost.** A restored backup drops its waiting faults. So does an earlier release's folder that was not stopped with `down`.
A tester found that `chmod -R` makes a stopped folder pass for a backup too.

**What the fix broke.** After `faults/live.json` was deleted, a new wipe got a doubted number, and was carried out as a kill. At first a host on its own forgot the doubt with the fault.
Among several it could not, since another host may bring the fault back, and so deleting that file on all of them showed the bug again. The real fault was that a number was given out twice.
Each host now finds the highest number that its log or its doubts name, and the hosts pass that on with the live faults. A new fault's number is higher, so no old record can be taken for its own.

**Wrong guesses.** To doubt every folder without a checksum would drop the waiting faults of an intact folder at an upgrade. To doubt only the faults
from before the start is too little, since a backup also sets the clock back.

**Test.** `tests/cluster/test_lost_fault_log.py`, and the wipes in `tests/cluster/test_deleted_files.py`.
