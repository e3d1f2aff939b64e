# A column `Delays` was read in seconds

**Found by** an outside check of a researcher's use.

**How it showed.** A delay of 2 became 2,000 ms, with no word.

**Cause.** Punctuation is dropped from names, so `Delays` was `delay_s`.

**Fix.** An `s` is a unit only if punctuation or a change of case sets it apart.

**Cost.** None.

**Test.** `tests/networks/test_misread_files.py`: `test_a_plural_is_no_unit`.
