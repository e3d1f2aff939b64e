# One `--set` or `--vary` replaced another without a word

**Found by** an outside check of sweeps.

**How it showed.** `--vary fault=[...]` with `--set fault.0.for_ms=70` ran with the lists' own `for_ms`.

**Cause.** Cells and parameters were set after their tables and functions, but a fault's key was not set after its list. Nor did anything look at what one override did to another.

**Fix.** A fault's key now comes last too. Each override reports what it wrote. One that a different key wholly replaces is refused, as is a sweep in which another key
makes two varied values alike. A default that `*` has taken from every row gets a note. So does a key that is given twice, or both set and varied, since scripts
rely on the later value.

**Cost.** Commands that had such a needless key are refused until it is removed. In a sweep of over 200 settings, only the values that are checked first are compared.

**Test.** `tests/scenario/test_replaced_keys.py`.
