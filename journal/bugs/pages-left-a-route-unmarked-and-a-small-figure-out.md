# A page left a route unmarked, and rounded a small figure to nothing

**Found by** an outside check in a browser.

**How it showed.** With a trace missing, a report said "No booking is on record", and named another route and another busiest node, with no mark. A sweep's page gave 1.44e-8 as 0.0 in its CSV file.

**Cause.** Those sentences did not ask `audit/missing.py`, and their test had been narrowed to leave them out. Every page's CSV file was rounded to six decimal places.

**Fix.** The sentences are marked, and the test reads them again. A figure below 1 keeps six significant digits.

**Tests.** `test_a_count_that_a_lost_trace_changes_is_marked_where_it_stands`, `test_a_pages_csv_keeps_the_digits_of_a_small_figure`.
