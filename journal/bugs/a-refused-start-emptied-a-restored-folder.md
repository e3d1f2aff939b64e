# A refused start emptied a restored folder

**Found by** an outside check of the storage.

**How it showed.** `up --hosts` from a workstation was refused. The next `up` of the restored folder on the first machine served it with no ledgers, and gave no warning.

**Cause.** The first host moved the backup's files into `host-0` before it was admitted. The outer folder still said that it was a restored one. A kill or a full disk during the move left the same state.

**Fix.** `move_in` refuses first, and moves under the folder's lock. The outer map goes last, so a move that was cut short is done again. A restored folder with a `host-0` in it is never served alone.
A launcher that reaches no machine leaves the folder open to any machines, and one whose cluster has not begun takes another hosts file.

**Cost.** Once a first host has been let in, the folder needs `--hosts`. Moving the files back for a plain `up` lost, since other hosts may still be waiting, and the backup's file can be restored again.

**Tests.** `tests/cluster/test_restored_folders.py` kills the move, and fills its disk, at every step.
