# Paris and Madrid were 9.8 km apart

**Found by** an outside check of a researcher's use.

**How it showed.** A length that a map program had measured in degrees was taken as km, though the row's own positions were 1,050 km apart.

**Cause.** Only lengths that were far too long were refused.

**Fix.** A length that states no unit is refused below half of its ends' distance. A unit in the column's name overrides that, since positions may be rough.

**What failed.** The check at first also took the place of the more helpful one for a map's lines.

**Cost.** Such a file needs its heading changed.

**Test.** `tests/networks/test_misread_files.py`: `test_a_length_with_no_unit_is_refused_far_below_its_ends_distance`.
