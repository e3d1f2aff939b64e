# `buy` took its margin from shortened runs

**Found by.** An outside check of the clients.

**How it showed.** A purchase that was said to have its margin missed a wait of 400 ms on 6 of 30 other seeds, by up to 904 ms.

**Cause.** The further seeds used the search's shortened scenario. The search ends near saturation, where a queue has long
excursions that a short run seldom sees.

**Fix.** The further seeds run the whole scenario, as the manual said.

**What is left.** Three seeds are still a small sample, so a rare seed can miss.

**Cost.** For a scenario that is shortened, at least three more whole runs.

**Test.** `test_the_margin_is_that_of_the_whole_scenario` in `tests/workflow/test_buy.py`.
