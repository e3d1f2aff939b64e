# A cleaner or another machine deleted a host's code

**Found by** an outside check of the operator's tools.

**How it showed.** `find $TMPDIR -mtime +10 -delete` removed a copy that was seconds old, since its files had kept the installed ones' times. With a shared `TMPDIR`, a host on
another machine removed it too, since NFS keeps a folder's `flock` on one machine. `down` then ended in an `ImportError`. Once the folder was gone, another user could have made it again.

**Cause.** [The copy](an-upgrade-under-running-hosts.md) had a name, in a place that is meant to be cleaned.

**Fix.** The copy is in a memory file with no name. A finder in `sys.path_hooks` serves the package's folders from it, and modules keep their installed paths.
The file ends in a zip archive with one module, `swapchain.py`, which sets that finder up and makes way for the real package. Children get `/proc/PID/fd/N` in `PYTHONPATH`, so no place that starts a Python had to change.
The locks, the two homes and the deletion of unused copies are gone. The hash of a checkpoint's build and the live page's templates are read from the copy too.

**Wrong guess.** The first fix had rejected a copy in memory, because compiled modules cannot be loaded from an archive. They can be loaded from a memory file of their own.
The C library remembers a module by its path, so each load spells `/proc/self/fd/N` with one more slash.

| Option | Why not |
|---|---|
| Fresh times, renewed every day | It outdates the bytecode, and does nothing against `rm -r`. |
| A lock file that NFS sees, or a folder for each machine | It helps only against other hosts. |
| A thread that makes the copy again | A child that starts meanwhile gets half of a package. |
| A descriptor for each of the 237 compiled modules | Every node would inherit them, and a limit of 1,024 files is common. So only the large one is held and shared. |

**Cost.** Hosts no longer share a copy. Each takes 32 MB of memory, and each new Python up to 4 MB for its small compiled modules. Making it took 0.066 to 0.074 s of processor time in three runs, in turn with 0.013 to 0.018 s for finding an old one. A shard's imports differed by less than the noise of a busy machine.

**What is left.** A traceback after an upgrade quotes lines from the installed files. What a host had loaded before it made the copy is still mapped from the installed file, so a compiled module must be replaced, as all installers do, and not overwritten in place.

**Test.** `test_a_copy_needs_no_file_that_a_cleaner_or_anybody_else_could_reach`. It replaces the test of the shared folders, which no longer exist.
