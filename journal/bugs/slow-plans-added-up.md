# Slow plans added up, and one refusal took most of a minute

**Found by** a review of the known issues. [An earlier fix](slow-plans-silence-sites.md) had covered one connection.

**How it showed.** Another client's ping waited for all 16 slow submits of 16 connections. On `continental` with both kinds of link noise, uneven fidelities and lasting memories, the routes behind one refusal took 49 CPU seconds to find.

**Cause.** Each connection had its turn, however long the others' had been. The search kept every part of a route that was best in some basis, and there were very many.

**Fix.** After a quarter of a CPU second, a turn takes no more submits, but goes on with other commands. An owner whose submit was slow comes last in the next turns.
A team has 5 CPU seconds for slow submits on each machine, and regains 3% of wall time. Past that, its new requests are refused as `too_many_requests`.
After 30,000 ways, the search compares them by their Werner values alone. That refusal's search now takes 3 s, and the worst of seven others 1.3 s for 5.6.

**What failed.** Laying the ways' figures out flat gave the same routes, but only in half the time.

**Cost.** Such a long search can leave a route out. In the eight cases it lost 4 of 3,932, and never the cleanest. A `low_fidelity` refusal claims no proof in any case, and delays are still compared exactly.

**What stays.** One plan is never interrupted, and the owner's own applications have no budget.

**Tests.** `tests/gateway/test_slow_plans.py`, and `tests/planning/test_long_route_searches.py`.
