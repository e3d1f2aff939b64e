# Two tables named two sites in opposite orders

**Found by** an outside check of runs and figures. A join lost its rows.

**Cause.** Nodes are numbered without regard to letter case, and two tables sorted the names again by code point.

**Fix.** The nodes' numbers alone give the order.

**Test.** `test_all_tables_name_two_sites_in_one_order`.
