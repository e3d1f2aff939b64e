# A set of names changed a rule's results

**Found by** an outside check of runs and figures. One seed gave other results on each run.

**Cause.** Each process hashed texts in its own way, and the repeated calls that look for such a dependence are made in one process.

**Fix.** The commands restart themselves with `PYTHONHASHSEED=0`, which costs a second start of Python. A user's Python cannot be restarted, so `simulate` and sweeps use a new process if the sealed code may come by a set. That lost a notebook's printed output at first, which is now passed on.

`plan` and link models in a user's Python were left out at first. Now all of a scenario's links are modelled in one new process, and each part of a plan is worked out in one.
A process that stays for all of a plan's questions would save a second for each, but somebody would have to end it. What a module builds at its import has happened before
swapchain sees it, so that cannot be fixed. The sealed copy keeps it, so the run still repeats from its folder.

**Test.** `test_a_set_of_names_has_one_order_under_every_engine` and `test_a_set_of_names_has_one_order_in_a_link_model_and_a_plan`.
