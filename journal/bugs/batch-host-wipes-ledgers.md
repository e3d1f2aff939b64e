# `host` without `--up` deleted a crashed cluster's ledgers

**Found by** an outside check of runs on several machines.

**How it showed.** The hosts of a live cluster were started again without `--up`. They did a batch run with status 0, and every accepted request was gone.

**Cause.** Three places each had some of the rules on used folders. Only `--resume` was kept from a folder that had served clients, and a keeper that finds no plan empties its folder.

**Fix.** `cluster/admission.py` names a folder's state and has all the rules. Launchers, hosts and keepers ask it before they write. For the same reason `up` now refuses an unfinished run that has a checkpoint,
which it used to delete, and no host makes its folder inside that of another run.

**Cost.** `up` no longer takes a stopped `run`'s folder until that run is finished.

**Test.** `tests/cluster/test_folder_states.py` gives each starting command to a folder in each state, and compares every byte after each refusal.
