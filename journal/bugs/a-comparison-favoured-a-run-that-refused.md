# A comparison favoured a run that refused its requests

**Found by** an outside check in a browser.

**How it showed.** With demand as a rate, a run that refused most requests had "0" starved clients, better waits and a better fidelity, and no warning.
The charts said nothing even of starved clients. A printed table's second sheet had no names of runs. The eighth run had the first one's colour, and red arrowheads covered the curves.

**Cause.** The warning looked only at closed-loop clients. The headings were no `thead`, there were seven colours, and every lower bound got a mark on top, in the fourth run's colour.

**Fix.** A run that starved clients, or else refused requests in its window, says so beside its waits and fidelity, above each chart, and in each chart's key, which goes with a saved figure.
A run without clients says "no clients". There are twelve colours, and a heading shows its run's dashes too. Arrowheads have their run's colour, and lie under the curves or at every tenth percentile.

**Tests.** `test_a_comparison_says_wherever_it_shows_waits_that_a_rate_was_refused`, `test_each_run_of_a_comparison_has_its_own_colour_which_its_arrowheads_share`, `test_a_comparison_prints_all_its_runs_on_a_wide_page`.
