# Two requests kept each other out until both expired

**Found by** the explorer, at seed 20672622, and cut down by an outside check of the scheduler.

**How it showed.** With no delays, `sequential` order and relays of two memories, two requests that were made at the same moment both expired.

**Cause.** We first suspected that each booking was declined for the other's. But none was ever declined. A relay booked its first half until the swap, and its
second from that link's load, which with no delay is the same instant. The two stays met end to end, so the chain booked one memory where it needs two. The
relay took both chains, each loaded one memory, and neither could load its second. Both were booked again in step.

**Fix.** A relay books each half until all of the chain's links there are heralded, and a herald always takes at least a microsecond.

**Cost.** None where delays are above zero.

**Test.** `tests/faults/test_crossing_requests.py`.
