# A researcher's own admission, queue and routes

## The problem

An own function saw one circuit at one relay, or a map with no load, and could remember nothing. So nobody could study a scheduler, a rule of admission,
a route that avoids load, or a policy that learns.

## The state (f56e1491)

`view.state` is turned into bytes after each call that uses it. The other ways were weighed on paper only.

| Way | Why not |
|---|---|
| A live dict in the node | swapchain repeats earlier calls to catch hidden state, and each repeat would change the dict. A call that fails halfway would leave half a change. A value that no checkpoint can hold would show only at the next checkpoint. |
| MessagePack | Tuples come back as lists, and a `Counter` as a dict. |
| Plain `pickle` | A checkpoint could then name any code. The loader knows only Python's containers, and one function that makes arrays from bytes. |

The price is a copy for each call. Equal states can have different bytes, so a repeated call's state is compared by its `repr` if the bytes differ.

## The three rules (d6f8157a)

- **`queue` chooses among all waiting requests, for each pair.** A rank for each request would be quicker, but could not say "do not interrupt" or "take turns".
- **`route` is asked twice over.** Both ends must agree on a request's grade, and a refusal is final, so those go by its answer for an idle network. Only bookings follow the load.
  Circuits that book no memories raise no price, so it cannot see them.
- **The built-in rules are not functions of a view.** `OwnQueue` and `OwnAdmission` override the methods by which the site asks the built-in ones. So a run without own rules makes no view, and `demo` gave the same traces as before, to the byte, with chains and with circuits.

First come, first served did not at first end four requests in their order on chains. We blamed admission, which did reorder them. But a request also had only as many
chains as fill its route, and those all waited in the calendars, so it had none in the queue when its turn came. With an own queue it may now have enough to fill the calendars too.

## Against queueing theory

One link with one memory is a single server. Its load is 0.8, a pair takes 10 ms on average, and one request in ten is for twenty pairs. These are the mean waits in ms of four runs of 2,000 s,
with `one_server` of `tests/plugins/test_site_rules.py`.

| Queue | Theory | Seeds 1 to 4, sorted |
|---|---|---|
| First come, first served | 331.07 | 304, 322, 322, 337 |
| Shortest first | 141.51 | 129, 133, 133, 134 |

Shortest first is 7% low on every seed. We first blamed interruptions of a large request's last pair, but a rule that forbids those gave the very same waits.
The reason is that a circuit gives a `measure` pair to a request only once the pair is there. So a small request that comes during a large one's first pair still goes first.
We fed the same arrivals to two models of a single server.

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The server chooses before a request's first pair, as in the theory | 135.5 | 138.7 | 141.4 | 138.9 |
| It chooses when that pair has come | 129.4 | 132.4 | 135.1 | 132.8 |
| `sim` | 129.1 | 132.5 | 133.1 | 133.9 |
