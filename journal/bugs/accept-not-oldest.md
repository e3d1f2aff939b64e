# `accept` did not give the oldest request

**Found by** an outside check of the clients. That happened to a program that connected after the requests were made.

**Cause.** History comes peer by peer, and the client took requests in the order of their arrival.

**Fix.** The client takes them in the order of their identities, which begin with the time of submission, once the answer to a
`ping` says that the history has come.

At first it waited five wall seconds at most for a ledger that a restarted site could not reconcile, and then missed that peer's older requests.
Now it waits as long as it takes if the site's own disk shows outside requests with that peer, or if the peer has answered and the ledger is being restored.
With a `peer`, it waits for that one alone.

**Cost.** Without a key, `accept` waits for the history. After its site has restarted, it waits for as long as such a peer is down.

It still went on if the site's disk had lost those requests. The second fix noted beside the trace which peers had asked. That failed if the note was lost too, or if a wipe came before it was made.

**A wrong guess.** We then held that no fix was possible, since the site was in the same state as if that peer had never asked. But the note said the wrong thing: its absence was taken for good news.
`traces/N.whole` now says of which ledgers the disk is known to have lost nothing. The host deletes it before a site starts from a file that is not shown to hold its last write, and the site
sets a peer's byte again once the two have reconciled. `accept` goes on without a silent peer only if that byte is set and the disk shows no request.

So after a wipe, a power cut or a takeover, `accept` without a `peer` or `key` also waits for a dead site that never asked, until that has been heard once. To wait for every dead site after any restart would
need no note at all, but then a plain `kill` would stop programs that never dealt with that site.

The first version had the host open the site's own file for that check while it mended one. A copy over the file then [killed the host](copy-kills-the-host.md) again, which that bug's test showed.

**Test.** `tests/client/test_staying_with_a_run.py`.
