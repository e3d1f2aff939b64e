# A page warned of partial figures, and left them bare

**Found by** an outside check in a browser.

**How it showed.** With one site's trace deleted, a report said that 195 requests were not delivered, where the whole run had 290. The section had a warning, but the cell did not.
A comparison showed the better waits for a run in which 290 of 300 clients got nothing. In landscape print, it cut off the eighth run.

**Cause.** The test of lost files compared whole sections, so one warning excused every figure under it. But people quote one cell.
A refused client has no wait, and only another row said how many there were. A rule for wide screens also applied to wide paper.

**Fix.** Every figure that is made from a missing input is marked where it stands. The count of uses without a result needs both ends' records, so it is called unknown.
Each wait in a comparison says how many clients got nothing.

**What was rejected.** A style sheet could mark all the cells of such a section in one rule. But that mark is lost when the text is copied, and it would also mark a node's memories.

**Tests.** The last three of `tests/workflow/test_true_pages.py`. The first compares each cell and sentence with the whole run's, with each site's trace deleted in turn.
