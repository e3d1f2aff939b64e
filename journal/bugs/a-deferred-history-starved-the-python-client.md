# A deferred history gave no verdicts, or took minutes

**Found by** an outside check of the clients. A program measured 21,537 pairs in 40 s and heard of no delivery. Following 1,000 old requests had not ended after 90 s.

**Causes.** The client asked for the next page only when it had no other event, and new verdicts wait behind the history. And each waiting task asked for the same page.

**Fix.** One reader fetches a peer's pages while any call waits for them, and wakes only the calls that a page concerns. It also fetches the next whenever the program has got past the last.
The two cases now take 6.8 and 4.0 s. `accept` with a key had the same flaw, since each message woke every such call and each searched all requests. They are now found by their keys.

**Tests.** `test_tasks_that_follow_old_requests_share_each_page` and the next in `tests/client/test_long_history.py`.
