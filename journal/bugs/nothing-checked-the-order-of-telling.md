# No check could see a verdict that came before its request

**Found by** the outside check that found [that bug](a-verdict-overtook-its-request.md). The audit had said that all promises held, and neither Spin nor the explorer had met it.

**Causes, and what each check does now.** Each was seen to fail with the fix taken out.

| Check | Why it was blind | Now |
|---|---|---|
| Spin | `ledger.pml` leaves out what entries mean, and has no summaries. | `order.pml` has requests of both kinds, verdicts, cancels and the waiting acknowledgement, and replays each summary as it is written. It also shows that only an outside request can spoil a summary, which is why other ledgers keep their old ones. |
| The explorer | A summary takes 256 entries, which few cases have. No case aimed at the lost word, and nothing looked at the sites after the drain. | In 18% of the cases sites write a summary after about every other verdict, and 4% aim at the lost word. A request that a site still has after the drain is a failure. |
| The auditor | It asked only whether an end had ever been told a request's outcome. | A restarted site that is told of an outside request which had ended must be told of its end too. No site may hear a `void` before its request. |

We made a second model because `ledger.pml` has millions of states already.
Our first check in the explorer could not fail, since it looked at the sites after the run had killed them. We noticed only because the auditor found the planted bug and it did not.
The new cases take ranges of seeds and not a share of the draw, so that all other seeds keep their cases.

**Cost.** Two more look-ups in the audit, over outside requests only. A folder in which an earlier release met the bug now fails its audit, until this release has started on it and mended the site.

**Tests.** `tests/ledger/test_order_is_checked.py`, and the last two of `tests/ledger/test_ledger_model.py`.
