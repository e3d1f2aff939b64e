# A slow client raised the alarm for ledgers

An outside check of the operator's tools left `keep` pairs unused, and `swapchain_warnings` became 1 on a sound cluster.

**Cause.** Warnings of used-up budgets shared a list with those of ledgers, and the gauge counted that list.

**Fix.** Shards report them apart. `status` still shows both, and the gauge leaves the clients' out. `status --json` gains `client_warnings`.

**Test.** `test_a_slow_client_is_shown_but_raises_no_alarm_for_ledgers` in `tests/cluster/test_true_status.py`.
