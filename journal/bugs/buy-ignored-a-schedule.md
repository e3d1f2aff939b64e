# `buy` ignored the links' schedule

**Found by** an outside check of the researcher's tools. It found no purchase where one meets the wait.

**Cause.** Its shortened trials ended before the link opened.

**Fix.** A scenario whose links change is not shortened.

**Test.** `test_a_trial_sees_a_link_that_opens_during_the_warm_up`.
