# Requests that need purification silenced every site

**Found by** a lead that nobody had followed up: 16 such submits had silenced a site for 26 s.

**How it showed.** On `examples/purification/line12.toml` under `up`, one client sent 16 submits at once, while others timed an `ask` at each site. With equal terms, or
without purification, the longest wait was 0.4 s. With 16 different fidelities or holds it was 4 to 33 s, at both sites. With 100 holds at `min_fidelity` 0.985, a bystander got
`ConnectionError` from a sound site after its 60 s. No call outlasted its stated time, and the audits passed. Each figure is one run on a loaded machine.

**Cause.** A site plans a request with new terms in its own loop, and simulated time waits. A connection's turn had up to 16 commands, however long each took, and a new connection
needs several turns for its `hello`.

**Fix.** A turn also ends once it has taken a quarter of a CPU second. With the 100 holds nobody got an error, and the longest wait was 14 s.

**Cost.** The later commands of such a burst are stamped later in simulated time.

**What is left.** One plan is never interrupted, and every connection has its turn. So many connections that each send such a request still add up. The likely cause of the 14 s is that
a peer plans several requests in one event, which was not checked. Planning in another process would be too large a change.

**Tests.** `tests/gateway/test_slow_plans.py`. The one of many connections is expected to fail.
