# After a wipe or a move, `accept` waited for any dead site

**Found by** a review of the known issues.

**How it showed.** A site had moved, or lost its disk. `accept` then gave nothing while any other site was dead, even one that had never asked for anything.

**Cause.** `accept` gives the oldest request, so it goes on without a silent peer only if that peer surely has none. The note that made a site sure was deleted at every wipe, power cut and takeover, and older releases had none.

**Fix.** The note now also says that a ledger has never had an outside request. The site withdraws that before it could store one, so it stays true whatever the disk loses.
At a start, the host vouches for each disk that has never been set back, unless the folder is a copy, or its copies could not all be checked.

**What stays.** A site that has lost both its disk and its notes cannot know who has asked. It waits, since the other choice is a wrong order.

**Cost.** None that we measured.

**Tests.** `test_a_wiped_site_goes_on_without_a_dead_peer_unless_that_has_asked`, and `tests/cluster/test_accept_after_a_move.py`.
