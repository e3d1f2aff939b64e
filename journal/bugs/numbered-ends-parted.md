# A list's ends `2` and `2.0` became two places

**Found by** an outside check of a researcher's use.

**How it showed.** With only `From ID` and `To ID`, and one column saved as floats, four places became six.

**Cause.** Only ids that stood beside names were made plain.

**Fix.** Names that are the same number are one place, by the rule that already joins two letter cases. The import lists the other spelling.

**Cost.** Places called `1` and `1.0` can no longer be told apart.

**Test.** `tests/networks/test_misread_files.py`: `test_zeros_do_not_part_two_ends_that_have_only_numbers`.
