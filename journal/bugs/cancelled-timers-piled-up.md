# Cancelled timers piled up until the rate collapsed

**Found by.** An outside check of extreme values, with a stock of link pairs and memories of ten hours.

**How it showed.** `sim` grew by some hundred megabytes a wall minute. After 434 simulated seconds the rate fell from 194 pairs a second to one, with no message.

**Cause.** A cancelled timer kept its slot in the node's queue until it was due. Each link pair sets one for the end of its life, hours ahead.
A ticket has 24 bits for its slot, so beyond that live events were taken for cancelled ones. The queue of turns in `sim` had the same flaw: a node
whose next timer is far ahead left one outdated turn there for each message that woke it sooner.

**Fix.** A full array of 1,024 slots or more is cleared of cancelled events before it grows, and then has room for twice the rest. The others keep their slots and
their order, so no trace changes. Counting cancellations instead would have added work to every `take`. `sim` now cancels a turn that an earlier one replaces.
More live events than a ticket can name raise an error.

**Cost.** The case stays at 86 to 89 MB for a wall minute. `sim continental --jobs 1` of 1.5 simulated seconds took 10.0, 10.5 and 14.0 CPU seconds, in turn with 10.4, 9.8 and 11.0
before, with the same traces. The machine was heavily overloaded, so these figures cannot show a cost of a few percent.

**Tests.** `test_cancelled_timers_make_room_for_others_and_the_rest_keep_their_order` and `test_a_stock_of_lasting_pairs_leaves_no_timers_behind`.
