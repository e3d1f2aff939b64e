# `accept` did not give the oldest request

**Found by** an outside check of the clients. That happened to a program that connected after the requests were made.

**Cause.** History comes peer by peer, and the client took requests in the order of their arrival.

**Fix.** The client takes them in the order of their identities, which begin with the time of submission, once the answer to a
`ping` says that the history has come.

At first it waited five wall seconds at most for a ledger that a restarted site could not reconcile, and then missed that peer's older requests.
Now it waits as long as it takes if the site's own disk shows outside requests with that peer, or if the peer has answered and the ledger is being restored.
With a `peer`, it waits for that one alone.

**Cost.** Without a key, `accept` waits for the history. After its site has restarted, it waits for as long as such a peer is down.

It still went on if the site's disk had lost those requests. So a site now notes in `traces/N.told`, a byte for each peer, that it has had an outside request,
and waits for such a peer whatever its disk says. An older file is lengthened, and there a delivered pair counts as the note.

**What no fix can do.** If the disk has lost every such request while their peer is down, and the note is lost too or the site crashed before it could make it, the site is in the same state as if that peer had never asked.
It can only wait for every site that is down, or go on. We let it go on after five seconds, since otherwise one dead site would stop programs that never dealt with it.

**Test.** `tests/client/test_staying_with_a_run.py`.
