# An error read as "no such file"

**How it showed.** From Python 3.14 on, `Path.exists`, `is_file` and `is_dir` answer `False` for every error. `glob` and `os.path.exists` always have.
A run whose traces could not be listed then had none, and one whose `engine.json` could not be reached had never ended.

**Fix.** `files/presence.py` raises unless the system says that nothing is there. Nearly all of about 200 uses could lose data or change a figure, so all were converted.
The few that only offer a hint, or are tried again, say `# harmless if wrong`. Ruff cannot ban a method, so `tests/test_presence.py` reads the source.

**The trap.** Some callers relied on the silence. A thread that looks for deleted addresses would have died at the first error, and a `lost+found` would have stopped the sync of a restored folder.
