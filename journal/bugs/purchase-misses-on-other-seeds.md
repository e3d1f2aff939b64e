# A purchase missed its wait on other seeds

**Found by** an outside check of `buy`.

**How it showed.** One small purchase missed on three of ten new seeds, by up to 12%. The message for a wait that was out of reach also claimed that no purchase would do, after about 30 had been tried.

**Cause.** The search stops where the wait is only just met, and the p99 of a few hundred requests varies.

**Fix.** The purchase must hold on up to 20 further seeds, with three standard deviations to spare, and grows until it does. If none does, the command says so. The message for a wait that is out of reach says what was tried, and that an
uneven purchase is not ruled out. We know of no proof, since more memories can lengthen the wait.

**Cost.** A search takes at least three runs more, and up to 20 for each step of a short scenario. Purchases can be larger.

**Test.** `tests/workflow/test_buy.py`.
