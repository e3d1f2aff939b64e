# Two sites with long names shared an address file

**Found by** an outside check of the clients. A client reached the wrong site.

**Cause.** The file's name was cut to 240 bytes.

**Fix.** A name that does not fit is replaced by its SHA-256. The Python client also compares the welcome's site with the one that
it wants.

**Cost.** Such a site's file has a new name.

**Test.** `tests/client/test_staying_with_a_run.py`.
