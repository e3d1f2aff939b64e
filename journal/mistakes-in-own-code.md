# Mistakes in a researcher's own code

## The problem

A policy with a misspelt attribute delivered nothing, and the run said "overloaded" with status 0. We had taken "a wrong policy
costs pairs, and never a promise" to mean that its errors could be dropped. A routing rule's late error became "no route", and an
order's ended `sim` with status 2 but crashed nodes under `run`. A policy that looped stopped simulated time for good, while
`fault kill` gave up waiting after three seconds and printed its usual line. All three kinds of function now go through one class.

## Counting

A trace record would survive a kill and be audited with the rest. But the planner asks rules and orders once for all nodes under
`sim`, and once in each node under `run`, so the traces would differ. The count is therefore a fact of the engine: a shared cell
for each node, and one message with the first traceback. A policy's count is the same under both engines (tested), and a rule's need not be.

## Stopping a call

| Option | Why not, or why |
|---|---|
| An alarm signal for each call | Only in the main thread, so not under Dask. Wall time also runs on while a fault has the node stopped. |
| A count of instructions, by `sys.settrace` | Repeatable, but it slows every call, and displaces debuggers. |
| The host kills a node whose turn lasts too long | Does nothing for `sim`, and a long plan looks the same. |
| A thread that looks at the calling thread's CPU clock, and raises an exception in it | Taken. A pause counts as one tick. |

The thread cannot get the interpreter's lock from a loop in C, such as `sum(repeat(0))`. Only the kernel can end that, so a node
arms `ITIMER_PROF` for each call. After one overrun a flag in shared memory stops all further calls on the machine, or every view at
every relay would cost five seconds.

## Ctrl-C

`raise KeyboardInterrupt` in a policy is a mistake, and Ctrl-C during a policy is not. Asking the policy again would tell them
apart only for one that keeps no state. We look at the innermost frame: a signal does not interrupt a `raise` instruction. Nodes ignore the signal anyway.

## Results that depend on the engine

We could have watched for calls of `time` and `random` with a profile hook. That accuses a policy that only logs, and misses a
module's own list. Asking twice in a row misses state that settles, such as a running maximum. So after every fourth call an
*earlier* question is asked again, from 31 that are kept for very different spans. It catches the four kinds in the tests: global
random numbers, a counter, a threshold on shared state, and the clock. It cannot catch a dependence on the process's number.
A view's generator is seeded from the relay, the circuit and the number of the view, so it has no state to share or to save.
