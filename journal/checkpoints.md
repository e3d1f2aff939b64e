# Saving a run, and going on

[Cheaper checkpoints](cheaper-checkpoints.md) changes the interval on several machines, and mends the short deaths of the last section.
[Saving while the run goes on](checkpoints-in-the-background.md) changes who forks under `sim`, and shortens the hold under `run`.

## The problem

A run was one unbroken attempt, so a batch system's time limit or one lost machine ended an experiment. `run` is deterministic, and
the host can hold every node at one time. So if a node could be saved and loaded, a run could go back and give the same result.
The [manual](../docs/checkpoints.md) says what users see. CPU times here are of `continental`, compiled, on four cores of a busy machine.

## One saver

The protocol has over a hundred classes, and they change daily. A method in each would be forgotten somewhere, and show only as a
wrong trace after a resume. So there is one pickler that knows no class.

**Loading compiled objects.** mypyc's `__new__` calls `__init__`, and a `Final` field has no setter.

| Option | Verdict |
|---|---|
| Drop `Final`, and mark every class `serializable` | mypyc then stops borrowing those fields and checks that each is set, on the hottest path. Not built. |
| Write the fields from C, by offsets parsed from the generated structs | It needs its own unboxing of tagged integers, tuples and `vec`. Not built. |
| Clear both marks after the functions are translated, and before the classes' C is written | Taken. mypyc writes the setters itself, with their type checks. It is 20 lines of `setup.py`, which depend on two of mypyc's internals. |

**Depth.** Timers, roles and bookings refer to each other in chains of any length, and `pickle` recurses. Each object is written blank
and queued, and its fields follow in a later batch. A test saves a chain of ten times the recursion limit.

**What is shared.** The network, the router and the policy are saved by name. `persistent_id` would be called for every number, so
the names are put straight into both memos. Modules' constants are named too, since some are compared with `is`. We first meant to
name the whole planner. But nodes use its plans as keys, so its tables go with them.

**`vec`.** A compiled field gives a new box at each read, so two fields that share one array would have come back as two. They are
matched by the address in the box. A `vec` prints its items' class without the module. We looked that up by name, which failed on
`threading.Event` at the first resume, and again when a second class was called `_Half`. Now an empty `vec` of each candidate is compared.

**Sets** may come back in another order. We looked for a result that depends on one in 40 drawn cases, each stopped twice, and found none.

## The cut

Each node could save itself as it passes T, and log later arrivals, as Chandy and Lamport do. But a neighbour that is ahead has
already sent messages from after T, and the queue does not keep when a message was sent. Both would cost the hot path something.
Holding all nodes at T costs it nothing. Between machines one marker follows the last batch of each bridge.

The hold lasts as long as a connection to the leader, so a leader that dies frees everyone. The rule "all that is stamped before T, and
nothing else" lets ledgers and fault logs be cut by time. A host declines a T at which a fault has just been carried out.

The host's own state is not saved. It is rebuilt from the fault log, as after `up` on a used folder, and so does not depend on the
placement. A paused node is continued just to save itself, while it stays absent. A heal acts at once when it is given, so on a resume it
becomes the end of the faults that it ended.

## Forking

We expected to save each node from a forked copy (3a9b58f), so that the run would stand still only for the fork. But every core is
busy anyway, so only the sum of the work counts.

| Under `run` | CPU s, first checkpoint | Later ones | Private memory that stays |
|---|---|---|---|
| From a forked copy | 30.8 | 28.7 | 0.2 GB |
| In the node's own process | 9.8 | 3.1 | 2.9 GB |
| The same, with the modules looked at before the nodes are forked | 7.4 | 3.5 | 1.8 GB |

A copy takes 1,400 page faults every time. The node itself takes them once, and then has its own copy of those pages. We took the time
over the memory, since the interval is also the work that a lost machine costs. The memory is not the pickler's garbage, as we had guessed:
a relay's own heap grew by 60 kB, and inherited pages of code, types and strings by 1.5 MB. Their reference counts are written.

`sim` has one thread, so there a fork does move work to an idle core. The copy takes 2.8 CPU s. The parent pays about 1.1 s: 0.3 s to flush
and fork, and the rest in page faults, which we had not counted at first. The copy's system time is about as long, and stands in for them.

## The interval

A fixed 20 s would cost a large network on few cores a tenth of its rate. So the default is 20 s or 50 times the last checkpoint's cost,
whichever is longer, and the first cost is guessed from the number of nodes. Giving a `vec` of numbers a short cut took 7% off the
saver, whose time is otherwise spread over 436,000 objects.

## What was checked

- `continental` under `run`, killed and resumed: all 920 traces were those of an unbroken run.
- 28 of the explorer's cases under `run`, each killed at a drawn time: 27 were the same. The other does not repeat even unbroken,
  and nor did two of 20 more. In each, a node dies at a bad moment and is to restart within a link's delay. Its neighbours, and its own
  last turn, may be past that time by then. That is `run`'s own limit, and checkpoints neither cause nor mend it.
- A checkpoint of three hosts, resumed on one machine, gives the unbroken traces.

## A last checkpoint that was declined (9f09875)

A test of SIGTERM failed once in a loaded suite, because the run went on from time 0. A host declines a checkpoint during a rollback and at the very time of a fault, and the last one was tried
only once. That was inferred from the test's faults, and a forced refusal gave the same failure. The leader now tries for about two seconds.

Running the real-process tests on 14 machines at once then found two more races, each once. A keeper listed `checkpoints/` while its host deleted it, and ended with an error.
And `status` blamed the missing majority for a stall that came before the reserved time.
