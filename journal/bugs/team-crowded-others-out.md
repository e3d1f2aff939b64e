# A team with many applications could crowd the others out

**Found by.** The project's own list of known issues.

**How it showed.** Twenty applications could fill a ledger's 20,000 open requests, and any number could fill a site's memory with messages.

**Cause.** The limits were for each application, and a team makes up its applications' names.

**Fix.** A team's applications share 1,024 open requests at a site, and 16 MiB of messages for each peer at either end. At most 1,024 of them may have unread messages for a peer.

**Cost.** A team that leaves so much unread holds up its own other applications until it reads it.

**Test.** `tests/gateway/test_team_limits.py`.
