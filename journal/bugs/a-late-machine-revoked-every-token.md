# A late machine revoked every token

**Found by** an outside check of the folders.

**How it showed.** Of three machines, one had an old folder, and a sound one started five seconds late. In half of the starts, every token was revoked.

**Cause.** The first two hosts had heard too few sound folders, and reported a revocation. The council met before their roll calls reached the third, and decided it.

**Fix.** If the hosts that are still unheard could make up for the old folder, a host reports only a *doubt*, which names the life of that folder's host. A host that has heard the same life among enough sound folders *clears* it, and the map says so.
A new leader decides nothing while a doubt is open, so no host that has just started serves meanwhile. Five wall seconds after its election, it revokes.

**What was rejected.** To take unheard folders for sound would trust the roll call to be quicker than the council. To keep the old folder's host out of the council until it has heard enough could block a start, since its list of voters is old too.

**Cost.** Such a start can take five seconds longer. If the host that would clear the doubt stands still for so long, the tokens are still revoked, which is the safe side.

**Tests.** `test_the_host_that_comes_last_settles_what_the_others_doubt` and `test_no_new_host_is_counted_in_until_a_doubt_that_nobody_clears_has_revoked`.
