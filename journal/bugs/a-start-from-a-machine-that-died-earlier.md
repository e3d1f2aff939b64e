# A start from a machine that died earlier

**Found by** an outside check of the folders.

**How it showed.** One of three machines died. A request was delivered and a token revoked, and then the other two lost their folders. After the next start the token worked, the request was unknown, and `status --check` passed. The hosts only warned of a snapshot.

**Cause.** The folder that is left is no copy, so nothing put it in doubt.

**Fix, for the token.** A revocation is on most of the voters, so a start at which most voters have empty folders revokes every token. Each host goes by the voters that it knows of.

**Cost.** Teams need new tokens after two of three folders are lost, even if the third had missed nothing.

**What cannot be fixed.** Had all three died at once, the folder would have the same bytes, and would hold all that was confirmed. The cluster promises to survive that, so a notice of loss would then be false.
Only a client's cursor can tell the two apart. The hosts warn, and the manual now says that a machine that is down counts as an old folder.

**Tests.** `test_which_starts_revoke` and `test_a_revocation_may_be_lost_with_most_of_the_voters_that_were_left`. `test_an_heir_says_so_if_the_only_copy_is_of_a_machine_that_died_earlier` is expected to fail.
