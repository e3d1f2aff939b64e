# An emptied machine that had joined waited for its own vote

**Found by** an outside check of the council.

**How it showed.** All hosts crashed, and a first machine and a joined one lost their folders. If the joined one called that first one early, the cluster never started, until `host --join` was given again.

**Cause.** The empty host did not know the caller yet, so the caller asked to join. Only a council answered that, and the council needed the caller's vote.

**Fix.** A host without a council answers as soon as it learns that the caller is a member. That costs nothing.

**Test.** `test_a_machine_that_joins_again_is_told_its_rank_without_a_council`.
