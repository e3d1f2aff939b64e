# A table that a NetQASM party returned lost rows

**Found by** an outside check of the fix for results. Four of twelve rows were printed.

**Cause.** pandas' `to_dict` keeps one row of each name.

**Fix.** Names that repeat become a column first. The test uses a stand-in for pandas.

**Test.** `test_a_table_whose_rows_share_names_keeps_them_all`.
