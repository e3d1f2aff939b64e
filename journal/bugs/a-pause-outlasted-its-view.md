# A policy was not asked again after its own swap

**Found by.** An outside check of policies.

**How it showed.** A policy that pauses each side that holds a segment, and swaps as soon as it can, starved all 64 clients of
`line8`, with no error.

**Cause.** A pause lasts until the policy is next asked. Its own swap emptied the view, but caused no new question, and with both
sides paused no event was left to cause one. A policy that makes one swap at a time was held up in the same way.

**Fix.** The relay asks again for as long as the policy's actions take segments out of its view.

**Cost.** A policy of your own is asked once more after each answer that swaps, purifies or discards.

**Test.** `tests/planning/test_asking_again.py`.
