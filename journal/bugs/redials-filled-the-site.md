# A site with room refused a client as `too_many_clients`

**Found by** an outside check of the clients. A site with 48 programs was stopped for 8 s while 8 more started, and some of those were refused for good.

**Cause.** A client dials a silent site again, and keeps its earlier tries. The site greets them all as it wakes, and is full until the clients have closed the spare ones.
Only a client that had been connected before put up with that refusal.

**Fix.** A first connection also goes on trying, for two seconds, and then raises the site's refusal.

**Cost.** `connect` to a site that is really full fails two seconds later.

**Test.** `test_a_first_connection_gives_a_full_site_a_moment_to_find_room` in `tests/client/test_staying_with_a_run.py`.
