# One decimal comma made 1.125 run as 1,125

**Found by.** An outside check of the [fix for thousands](thousands-refused.md).

**How it showed.** A table that was separated by commas had a rate of 1.125, and `"0,8"` in another column. It ran at 1,125 a
second.

**Cause.** Any decimal mark that was seen made the other one mark thousands, even against what the delimiter suggests.

**Fix.** Against the delimiter, only grouped digits such as 1.250,25 settle it. Otherwise the number is refused, as having two
readings.

**Cost.** None.

**Test.** The last in `tests/scenario/test_percents_and_thousands.py`.
