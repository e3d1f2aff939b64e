# Leased pairs came unasked, and the verdict hid what they cost

**Found by** an outside check of the promises.

**How it showed.** On a route too long for a confirm, one relay's crash let an application use a pair whose result the other end
never got. The scenario set nothing, and every verdict said that all five promises held.

**Cause.** `protocol.commit` was `auto` by default, and an outside request that said nothing took `leased` pairs.
The audit counted such uses, and judged only the lease.

**Fix.** The default is `confirmed`, and an outside request takes `leased` pairs only if it says so or the scenario says `leased`.
A `too_far` refusal names the pairs that would serve the route. A `leased` pair that nobody asked for is a violation.
Where some were asked for and given, each verdict says that the first promise was given up, with the count, also if that is 0.
`continental`, its generator, `uniform20` and `skew12` name `auto`, as do the tests' rigs for long routes.

A run folder records its setting. But the same command, given again to a live folder or a sweep, would now have meant another scenario.
The first would have been refused, and the second run anew. So there `auto` stays the default. Sweeps have format 4, to tell them apart.

**Cost.** With `confirmed`, 1,577 of `continental`'s 5,000 clients are refused, and it delivers 26,500 requests a simulated second
in place of 29,700, as the outside check measured. A `too_far` refusal plans twice more, to find what would serve.

**Tests.** `tests/workflow/test_first_promise.py` and `tests/gateway/test_leased_on_request.py`.
