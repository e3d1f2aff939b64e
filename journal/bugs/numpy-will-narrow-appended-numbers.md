# NumPy 2.6 warned in every audit

**Found by** an install under Python 3.13.

**How it showed.** `sim`, `check` and `report` printed a `FutureWarning` from `audit/groups.py`.

**Cause.** `at` appended a Python number, often -1, to a column of unsigned bytes, and relied on `np.append` to widen the result. A later NumPy will keep the column's type, and raise.

**Fix.** The number goes in as an array of its own, which every NumPy widens alike. The other uses of `np.append` add to 64-bit or boolean columns.

**Test.** The tests make any `FutureWarning` from the package an error. That can fail only where NumPy 2.6 installs, as under Python 3.14.
