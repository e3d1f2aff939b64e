# Four figures on the pages looked whole, or their own

**Found by** an outside check of the pages.

| How it showed | Cause | Fix |
|---|---|---|
| With a site's trace deleted, the worst-served table lost a pair of sites and gave bare counts. | Only the section had a warning, and the rows came from the records alone. | Each cell is marked, and sites with a load and no record are listed as unknown. |
| A wipe of 50 ms within a partition cost a second and 37 requests. | Each fault was charged until its sites were served again, whatever kept them. | Sites that an earlier and longer fault had left unserved count under that one, which `within_fault` names. |
| A sweep said "3 seeds each" where a mean had two. | It counted runs, though a run may lack a figure. | Such a mean says "2 of 3 seeds", on the page and in the terminal. |
| A report called a live cluster both going and stopped. | `interrupted` stands for both. | The page asks which it is. |

None of this has a cost. Faults that overlap only in part can still count the same requests, as the page says.

**Tests.** The last four of `tests/workflow/test_figures_in_place.py`.
