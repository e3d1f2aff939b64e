# A closed output read as a broken promise

**Found by** an outside check of the commands.

**How it showed.** `swapchain sim demo 2>&1 | head -1` stopped at its next line of progress, with status 1 and no checkpoint.

**Cause.** Rich and Click both turn a broken pipe into status 1.

**Fix.** The command's two streams drop what nobody reads, below both libraries. Standard error forgives any failure, so a log on a full disk does not end a run. A result that cannot be stored still gives status 3.
Our first form gave 120 there, since Python flushed the stream again on its way out.

**Test.** `tests/workflow/test_closed_output.py`.
