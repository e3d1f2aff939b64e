# What the audit checks

An excuse that is too wide hides a bug, and one that is too narrow raises false alarms. This file lists each check with its
exceptions, so that a change can be held against them. [auditor-design.md](auditor-design.md) says why the auditor is built
this way, and [the manual](../docs/audit.md) explains its output.

## Ground truth

A node's hardware writes each act to its trace before the act takes effect, stamped with true time.

- A **half** lives from its load until it is swapped, measured, released or loaded over, or until it fades. A
  killed node's halves stay in its memories until they fade.
- A **link pair** exists if both neighbours loaded the same try of the same chain within twice the clock error
  of each other, and the try succeeded.
- Two end halves are **joined** if link pairs and successful swaps of live halves lead from one to the other.
- A circuit's halves fall into **segments**: those that link pairs and successful swaps ever tied together. Below, a segment
  counts as a chain, and [auditing-circuits.md](auditing-circuits.md) says why.
- A ledger entry is **agreed** from the moment when both ends have had it on disk.
- A ledger is **drained** unless the run was stopped early, or ended with no working route between its ends.

## The five promises

### `use`: no application uses a pair that its other end lacks

Each opening of a `keep` pair, and each use of one, must meet all of these:

- This half is live and is joined to a half at the endpoint that the application was given.
- Both ends had leased exactly these two halves, with the same expiry, and open them for the same request.
- The other half has not been released, loaded over or faded. Its own application may have used it.
- The time is within the lease. In a run with no fault, loss or late message, at least `hold_ms` of the lease is
  left at the opening.
- For a `confirmed` pair, the other end already had the commit. A request that insists on `confirmed` gets no other.
  A pair opens and is delivered with its planned grade. Up to run folder format 5, it was delivered with the lower of its two ends' grades.

In a circuit each end leases with its own expiry. The commits must then have one expiry, which is no later than either lease's, and
that is the pair's. An end has a commit only for joined halves that both ends have leased, and opens only after it.

A lease must also end before its half fades, and an end must keep a committed half until the lease ends, whether
or not anyone then uses the pair. A delivered `keep` pair must have opened at both ends. A delivered `measure`
pair must have been measured at both ends, on joined halves.

A `keep` pair may open at one end only, and a `measure` pair may be void because one end lacked its commit, only for one of
these causes:

| Cause | Excuses |
|---|---|
| A fault held a node or a link of the pair's own chain, between the chain's first load and the lease's expiry. | That pair. |
| A fault held a route on which the confirm could have arrived in time, or had just ended there. "Just" is ten times the lesser of `fade_ms` and 50 of the longest link delay. | That pair, if it is `confirmed`. |
| `channel.loss` is above 0. | Any pair. |
| Under `run`, a message was handled late. | Any pair. |
| The run was interrupted, or a host was started again after the pair was planned. | Any such pair. |

An end that has the commit in time must open the pair, as `leased` if need be, unless the request or the scenario insists on
`confirmed`. Loss is no excuse for that, and neither is a fault on another node. Under `run`, a fault also counts for the time called "just" above on either side of its logged times,
because a host logs a crash only when it notices it.

### `memory`: one owner for each memory, and no identity twice

- No memory is loaded while it holds a live half. A restarted node may load over what its last incarnation left, once
  that half's lease has ended at either end.
- Each command names the chain that its memory holds, and a memory that the node has.
- No try of a link is loaded twice under one identity. An identity spans at most two links and one swap at a
  relay, one link, lease and opening at an endpoint, and two endpoints.
- From the disks alone, so also where a trace is lost: no identity is delivered in two of a site's ledgers, and the times of a
  stream's `Epoch` entries do not go back.
- A circuit keeps to one route and loads no try twice, over all its segments. A pair has one identity at both ends. The sequencer
  made it, and no other pair, chain or circuit has it.

### `outcome`: two disks before any event, and one matching outcome

- An application is told of an acceptance, a delivery, a void pair or an outcome only once that entry is agreed,
  and is told what the entry says.
- A request, and a client's key, is entered once. It ends once: by its last delivered pair, or by one entry that
  says `expired` (not told before the deadline) or `failed` with a reason. A refused request is not accepted,
  unless its client sent it again after a restart.
- Every pair that opened has its verdict in the ledger before its request ends, unless each end that opened it has
  crashed since. If it opened at the sequencer only, the follower must have crashed too, unless it is a circuit's pair whose commit,
  and so whose identity, never reached the follower. An end that stayed up is told the verdict before the outcome.
- A pair that opened at both ends is delivered, unless an end crashed between the opening and the verdict. One that neither end
  missed or opened is void only if an end has crashed since its chain or circuit was planned.
- No fault wipes or rolls back the same disk twice, or takes hold of a node again once it has been undone there.
- An end opens a pair only for an accepted request whose outcome it has not been told, under a lease that ends
  before the deadline.
- In a drained ledger, both disks are equal and hold all that they synced, every accepted request has ended, and
  both ends were told. An end that opened an undelivered pair, and stayed up, was told that it is void.

An end that restarts is not told what it missed, unless a client sends its key again. So gaps and identical
repeats across a restart are allowed. A contradiction never is.

### `order`: both ends see deliveries in the same order

Each end is told of each pair at its place in the ledger. Between restarts it is told of consecutive places,
with none skipped or repeated. No pair has two places, and the two disks hold their entries in one order.

### `dropped`: no request vanishes

In a drained ledger, each submitted request was refused with a reason or was accepted. The one exception is a
request on neither disk whose client saw its connection break: an outside client's, when its endpoint died
before it answered.

### `physics`: no act or claim contradicts ground truth

- No faded half is swapped or measured.
- With `attempt_ms`, a link pair is made within the clock error of a multiple of it.
- Between a circuit's first and last load on a link, no more tries work than chance allows if every memory tries once a delay, or once a tick.
- A node acts on a half only if the link pair exists, and only once the other side's herald can have arrived.
  An end may lease its tries as it loads them, and the commit may then stand in for the herald.
- An end learns of a commit no earlier than the other lease and every swap's result can reach it by the
  fastest classical route, directly or by way of the other end.
- Each correction, in a commit, an opening or the ledger, is the XOR of the chain's swap outcomes.
- The ledger's bases and bits are the hardware's, and the follower's application gets its bit corrected.
- No claimed fidelity is above the true one, and no delivered pair is below its request's `min_fidelity` when
  either end opens it. For a built-in client, that is also read from the scenario. The allowance is twice the clock error
  in storage time for each node of the chain.

### Older folders

A folder that was made with format 1 predates some of these rules, and is not held to them even after it has been
resumed. They are the causes of a one-sided pair, the verdict before the request's end, the delivery of a pair that opened at
both ends, faults that fire twice, and the scenario's `min_fidelity`. Falling back to `leased` is demanded from format 4 on.

## What is reported as unchecked

| Evidence that is missing | Not checked |
|---|---|
| A trace that is absent, unsealed, or has blank pages within it | That node's acts in the gap, the pairs whose chains touch it then, and at an endpoint whether its clients were told everything |
| The tail of a trace before a restart, marked by a seal with flag 1 | The same, from its last record until that seal |
| A disk that is absent or damaged | That end's copy of its ledgers; the other ends' copies are still checked |
| Both disks of a ledger, the second lost before the first had caught up | The requests and pairs that went with them. Those that had not ended count as `unsettled` |
| `engine.json` | Whether every request ended and, after a killed `sim`, the disks |
| Records that a live audit had dropped before a much delayed chain loaded a memory | That chain |
| The first part of a circuit that loaded a memory long after its booked end, in a live audit | Whether it used a try twice |

Each gap is one line in `unchecked`, with the node and the times or with a count. All the rest is checked as usual.

Work that is merely unfinished is unchecked too:

| The run | Not checked |
|---|---|
| is still going | Whether its requests end, and each node's latest acts |
| was interrupted, by Ctrl-C or `down --now` | How its open requests would have ended |
| gave up its drain with `channel.loss` above 0, a link still slowed, a full disk, or a real crash or stop. Under `run`, late messages also count. | The requests that had not ended, and the entries that had not reached both disks or both applications |

With none of these causes, a request that never ends is a violation. So is an outcome or a verdict that an end was never
told although it was told a later one. Requests between two sites that a lasting fault keeps apart count as `unsettled`, and do not fail the run.

## Details of the summary

- Percentiles are by nearest rank. If a run ends during its warm-up, `window_ms` and the rates are `null`.
- A request that is sent again under its key counts once. Its wait runs from its first submission.
- A request has the length of its last delivered pair. One with no pair counts under the shortest route that served its sites.
- `starved_clients` and `slowest_client_per_sim_s` leave out clients that were refused for good, that ask only outside the
  measurement window, or whose site's trace has a gap in it.
- `peak_memory_mb` sums proportional set sizes, taken every 30 s and at the end. With 1,000 nodes or more, it is scaled up from a sample.
- `check` leaves the wall times as the run measured them. On a folder whose cluster is up, it writes nothing.

## Large and long runs

The audit has three phases, in `swapchain/audit/pipeline/phases.py`. The calls of one phase are independent, and hand rows
to the next as files named `TABLE/BUCKET/SOURCE`. Their results are small and merge in any order, so each machine
of a cluster can map its own nodes and reduce a share of the buckets.

| Phase | One call takes | Checks |
|---|---|---|
| `map_nodes` | Some nodes' traces and disks, a chunk at a time | Who held each memory |
| `reduce_chains` | A bucket of chains, from about 500,000 records | Joins, leases, uses and physics |
| `reduce_ledgers` | A bucket of ledgers, from about 250,000 records | Outcomes, order and drops |

A longer run gets more buckets, and a very long one is [audited in rounds](streaming-audit.md).

## How the auditor is tested

`tests/planted.py` holds bugs, which the tests write into a copy of the protocol's source. Each must be
caught under its own heading. Other tests forge single records and ledger entries of a good run, and remove
evidence to see that the result is `unchecked` and never a violation. `tests/released/` keeps folders that earlier
releases wrote, and its tests check, report and resume each.
