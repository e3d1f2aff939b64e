# The live page showed what it did not know

**Found by.** An outside check of the pages.

| How it showed | Cause | Fix |
|---|---|---|
| A fault that waited for its moment looked as if it had fired, also in a comparison. | Both showed only the command. | Shards name the nodes at which it waits. A comparison gives the time from the log, or says that it never fired. |
| With the shard stopped, 0 were delivered. | The host's blank answer was added up like any other. | The figure is unknown, or marked as partial. The gauge is left out. |
| No refusals were shown. | The page had no line for them. | It has one, by reason. |
| A page that was left open mixed two clusters. | It took any answer from its port. | Each server has a random name, and the page loads itself again when that changes. |

**Cost.** The charts begin again when the server does.

**Tests.** `tests/cluster/test_true_status.py`, `test_watching.py`, and `tests/workflow/test_true_pages.py`.
