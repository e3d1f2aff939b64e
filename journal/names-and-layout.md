# Names and layout

**Problem.** A newcomer could not find their way in the code. At 2da377c, `cluster/` had 39 files side by side, and a path did
not say which process ran it. `protocol/` mixed chains, scheduling, replication and failover. Modules had names such as
`assize`, `bailiff`, `brood` and `steward`. Gate, beat, promise and lane each meant two things, and 27 class names were defined
twice. The manual used some 40 private terms, had no glossary, and never said cut-off, swap-asap or elementary link.

## Layout

The files moved in one commit, 93af058, by a script that also changed most public names. `cluster/` is now divided by process,
and `protocol/` by concern. One layers contract replaces the separate import rules, and counts type-only imports.

| Unwanted import | Cut by |
|---|---|
| `scenario` and `formats` imported each other. | Moving the scenario's model to `formats/scenario_model.py`. |
| The code that starts a child imported every kind of child. | Moving it up, to `cluster/host/children.py`. |
| The client imported the server. | Giving their shared messages a package, `client_protocol`. |
| `protocol/node_plan.py` and `protocol/routing` imported each other. | Moving second routes into the planner (28172c7). |
| Engines reached through a node's context. | Making it private, which ruff enforces (58aa92a). |

Two things would have broken with every move:

- **The compile.** A moved file that no pattern in `setup.py` matched would still run, only slowly. The build now fails if a
  pattern matches nothing, or if a module that uses mypyc's types is left out.
- **Planted bugs.** They named a file and a snippet as text. Each now names its function as an object, so a rename reaches it
  like any other use (5566743, `tests/source_edits.py`). A name in the snippet that the function no longer has stands for any
  one name. The snippet must still fit exactly one place.

## Words

Each word has one meaning. Short words that say what they mean stayed, and the glossary gives the field's word beside them:
chain, half, try, herald, fade, lease, commit, verdict, timetable, booking and ledger, among others. Metaphors went.

| Was | Is |
|---|---|
| gate, which is also a quantum gate | commit point |
| beat | base timeout, or heartbeat between hosts |
| promise, in time-keeping | bound |
| letter, mail, post | ledger update, peer message, routed message |
| era, life | epoch, incarnation |
| lane, flow, toll, spare | route, route set, penalty, second route |
| row, leg, part | node plan, link plan, role |
| bank, kit, teller, booker, steward | memory pool, context, notifier, scheduler, chain manager |
| brood, nursery, bailiff, vault | node processes, fork server, audit coordinator, mirror server |

Names that users type or that files store did not change. So `explore` has cases, but its option is still `--schedules`.

## What failed

The script renamed identifiers. It missed names inside strings, such as pytest's parameter lists, and names in mocks. That broke
about 25 tests. It also changed some names to the wrong thing, since one old name could have two meanings (97b8763). Comments,
local names and test names needed a second pass, file by file.

## The manual

| When | Words, by `cat README.md docs/*.md \| wc -w` |
|---|---|
| At 2da377c | 23,276 |
| Before the rewrite, with the features added since | 32,912 |
| After it | 18,086 |

The aim was a third fewer than at 2da377c, or about 15,500, and it was missed. Constants, mechanisms and detailed figures moved
to this journal.

## A newcomer's trial

A language model with no part in the code started from the README alone. No person has tried it, so the trial says nothing of
how long a person needs. It read five pages (the README, the code's map, the glossary, the protocol and the ledger) and six source
files. It found where a lease is sent, a ledger restored and a dead node restarted. Its account of the agreement was right in
outline, but it wrote that account down only after it had seen `protocol/chain/end.py`.

| Stumble | Fix |
|---|---|
| The README said that the ends "always agree", and later that a pair can open at one end only. | It says what they agree on. |
| The README used lease, half, open, result and ledger unexplained. | It defines a lease, and avoids the others there. |
| The map said that `EndRole.lease_tries` sends a lease, but that only decides to. It named no function for the other two. | It names the functions. |
| The protocol's steps used follower, sequencer and timetable unexplained, and key was in no glossary. | They are explained or gone. |
| Nothing said who sets a lease's expiry, when an end falls back, or what applications see of an abort. | The protocol's page does. |
| "If there is time, each end" confirms suggested a choice made on the spot. | The planned grade decides. |

A check of eight pages against the source then corrected four more statements. A pair that opens at neither end gets no verdict.
A link that has been warned of loss nearby does repair its first loss. A commit is copied only where a safer route is quick
enough. The 100,000 keys that a site remembers include those of open requests.
