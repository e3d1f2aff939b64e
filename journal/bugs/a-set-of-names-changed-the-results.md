# A set of names changed a rule's results

**Found by** an outside check of runs and figures. One seed gave other results on each run.

**Cause.** Each process hashed texts in its own way, and the repeated calls that look for such a dependence are made in one process.

**Fix.** The commands restart themselves with `PYTHONHASHSEED=0`, which costs a second start of Python. A user's Python cannot be restarted, so `simulate` and sweeps use a new process if the sealed code may come by a set. That lost a notebook's printed output at first, which is now passed on. `plan`, link models and imports in a user's Python are not covered.

**Test.** `test_a_set_of_names_has_one_order_under_every_engine`.
