# A machine that had joined again came back as its drained self

**Found by** an outside check of the fix for joining again.

**How it showed.** A drained machine joined again and kept its old folder. At the next start of all, it took the old rank, and a cluster of three waited for it for good.

**Cause.** With no other host up to ask, it went on from the first folder that had its address.

**Fix.** It takes the folder of the highest rank.

**Cost.** None.

**Test.** `test_a_machine_that_joined_again_goes_on_from_its_newer_folder`.
