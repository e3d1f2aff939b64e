# An emptied machine that had joined blocked a start

**Found by** an outside check of the council.

**How it showed.** All crashed, and a first machine and a joined one lost their folders. The joined one called the empty one, and gave up after `--wait`. A second try worked.

**Cause.** Its contact had not yet heard of it, so it asked to join. Only the council can answer that, and the council needed its vote.

**Fix.** While its `Join` has no answer, it asks for the members again every 15 s.

**Cost.** If a slow `Join` was carried out after all and the host then fails, its rank is not given back.

**Test.** `test_an_emptied_member_finds_its_rank_though_its_contact_hears_of_it_late`.
