# Those who got nothing were left out of the figures

**Found by** two outside checks of the research tools.

**How it showed.** `crowd300` with short memories refused a quarter of its clients, and said that none starved. A comparison called a pair of sites
that got everything the worst served. And where a site was killed for good after 5 of its 30 requests, a sweep said that all were served, and `buy` that nothing was needed.

**Cause.** The figures counted requests on record in the window. A client that is refused for good asks once, in the warm-up, and the count of the starved
left it out on purpose. A site that is down submits nothing.

**Fix.** The figures go by the scenario's load. Refused clients are starved, and `refused_clients` says how many of the starved they are. Their sites rank first.
`unsubmitted` counts the open-loop requests that were due at a site that stayed down, and `served_share` and `buy` take them as unserved.

**Cost.** `starved_clients` rises for earlier runs with refusals, once they are audited again. For a row with a rate, `unsubmitted` is the expected number,
since the auditor does not draw arrivals.

**Tests.** `tests/workflow/test_unserved_clients.py`. One older test demanded that refused clients not count, and now demands that they do.
