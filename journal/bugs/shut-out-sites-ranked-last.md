# Sites that were shut out could rank last

**Found by** a review of two fixes that met.

**How it showed.** With sites `ash` and `Birch`, a pair that was refused for good came last in `site_pairs`, and not first.

**Cause.** One fix put `a` and `b` in the order of node numbers. The other, and two older places, sorted the names by code point.

**Fix.** `site_names` gives that order for all.

**Cost.** None.

**Test.** `test_sites_that_were_shut_out_come_first_whatever_the_case_of_their_names`.
