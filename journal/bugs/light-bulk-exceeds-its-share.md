# Large requests of low priority got up to 3.6 times their share

**Found by.** The outside check of the fixes for shares.

**How it showed.** On `line8`, 20 clients of 200 pairs at priority 0.2 got 2.5 times their share beside 100 clients at priority 1.
On circuits, a light crowd that asked for ten pairs cost up to a tenth of the rate, and 30 clients starved.

**Cause.** The fix for light crowds. A light request took on the share of those that waited as it was admitted, and kept that for
all its life, though they were let in a moment later. It also counted them by number, whatever their priorities.

**Fix.** Only a request for one pair stands for others, and it takes on the sum of their priorities.

**What else was tried or thought.** A limit of ten pairs mended the first case and not the second.

**What was left.** The same check found an older fault, beside 30 clients of priority 0.001. [That is mended too](a-leap-of-the-clock.md).

**Cost.** A light crowd of larger requests is as it was before that fix.

**Test.** `test_large_light_requests_get_no_more_than_their_share` and
`test_a_light_crowd_of_larger_requests_costs_a_circuit_no_pairs` in `tests/faults/test_priorities.py`.
