# A name that the output could not encode ended a command

**Found by** an outside check with `PYTHONIOENCODING=ascii`.

**How it showed.** `sim` and `plan` ended with a traceback on a site named Łódź, if the output was ASCII or Latin-1.

**Cause.** Standard output used `surrogateescape`, for folders whose names are not UTF-8. That handles undecodable bytes, and no other character.

**Fix.** It uses `backslashreplace`, as Python's standard error does, which handles both. Forcing UTF-8 would have broken a reader that asked for Latin-1.

**Cost.** A byte of a folder's name that is not UTF-8 is printed as an escape, so that name cannot be pasted back.

**Test.** `tests/workflow/test_any_output.py`.
