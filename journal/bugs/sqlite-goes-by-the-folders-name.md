# A forgotten run made a file beside the ledger of a new one

**Found by.** A test of live folders, which failed once in five runs of the whole suite.

**How it showed.** A stopped `sim` had its folder renamed, and a new run took the name. When the `sim` went on, `disks/3.db-shm`
appeared in the new folder.

**Cause.** A run reaches its folder through a descriptor, but `connect` resolved that to the folder's name, as SQLite itself
would. SQLite opens the `-wal` and `-shm` files by name when it first needs them. The test had stopped the `sim` between the two.
The same could have written one run's commits into another's `-wal`.

**Fix.** Every database is opened through a descriptor of its folder, with the file interface that only long paths had used.

**What else was tried or thought.** The first new test passed without the fix: SQLite makes those files only where a database of
that name exists. Replacing `lstat` inside SQLite would need no callback, but would change how a user's own databases follow
links.

**What is left.** A Python that hides the functions of its SQLite cannot be given that interface, and goes by the name as before.

**Cost.** One more descriptor for each folder of databases in a process.

**Test.** `test_a_database_makes_no_file_in_a_new_folder_of_its_folders_name` in `tests/test_storage.py`.
