# A researcher's function was silently not followed

A model that tried the product as a researcher would gave a routing rule two routes, of two and of three links. The second carried nothing under any load.
It also set a policy for two sites with a direct link, and got figures that had nothing to do with the policy.

## Causes

The planner treated a rule's routes as candidates, like those of its own search. Four things then kept a route idle:

1. The planner dropped a route that cost over 1.6 times the cheapest, and all but the four cheapest.
2. The scheduler adds a price to each route's wait. A lane is held back once its route is a quarter of a chain's time ahead, so the wait can never outgrow a larger price.
3. Circuits ran side by side only in a bold set, which `greedy` never has. One at a time, the cheapest route always won.
4. Under a policy, a circuit for 100 clients was sized for 6,400 pairs. It could outlast the run before another route had its turn.

## The fix

Every route of a rule that fits is kept. A pair goes by price only if the cheapest route is not busy with the site's own bookings, and otherwise takes the shortest queue.
That queue counts the sites' memories too, since a direct link has no relay to fill. A rule's circuits run side by side or take turns, of at most 256 pairs or those that wait.

My first version counted other sites' crowding as a queue as well. In a crowd every route has some, so prices never counted.
These are the requests of `crowd300` in 2 s, on seed 1:

| Rule | Scheduler | Before | Any crowding counts | Only the site's own bookings count |
|---|---|---|---|---|
| The four quickest routes | `calendar` | 5,826 | 4,826 | 5,576 |
| The four quickest routes | `greedy` | 3,308 | 3,047 | 3,047 |
| `fewest_hops` | `calendar` | 5,826 | 5,734 | 5,802 |
| `fewest_hops` | `greedy` | 3,308 | 3,356 | 3,356 |

So following a rule can cost rate. On the two routes above, with 100 clients, sites of 16 memories fall from 2,389 requests to 2,147, because the longer route holds their
halves for longer. Sites of 64 rise from 3,305 to 3,494. We accept that: a researcher who compares rules must get each rule's own result, and the default has no rule.

## The same mistake elsewhere

Reading every use of the six functions found more cases in which one cannot be followed. The manual [lists them](../../docs/policies.md#where-a-function-is-not-followed), and each now gets a note.
The notes come from planning the demand before the run, for at most two CPU seconds. A count from the traces would be complete, and would cover outside clients, but it
would come only after a long run, and the traces do not say why a route was never booked.

`tests/plugins/test_rules_are_followed.py` has the tests.
