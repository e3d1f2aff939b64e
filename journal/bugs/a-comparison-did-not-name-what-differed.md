# A comparison did not name what differed

**Found by** an outside check of the pages.

**How it showed.** Two runs whose sites had another `swap_error` were said to have the same settings. For one link's delay, the page gave two
"variants" of one range, and named neither the link nor the values.

**Cause.** Every `swap_` key was taken to have no effect at a site, though its gates and purification have `swap_error`. Tables were compared as whole columns.

**Fix.** `swap_error` counts at every node. Rows are matched by name, and each cell that differs is named as `--set` would name it, with every run's value.
So is a row that some run lacks. A column that changes as a whole keeps one line, as do a column's differences after the first twenty. It costs nothing.

**Tests.** The first two of `tests/workflow/test_figures_in_place.py`.
