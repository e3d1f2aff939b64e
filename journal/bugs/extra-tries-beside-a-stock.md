# A chain's extra tries took the memories that its other link had booked

**Found by** the explorer, in cases 7057844 and 7075331.

**How it showed.** All 5,022 chains of a request failed on one link, whose relay never loaded a memory for it.

**Cause.** A relay makes extra tries where its calendar has room. But a stock, or a circuit that books nothing, uses that same room. So the first link's extra tries took the last free memories.

**Fix.** Where circuits or stocks use a relay's unbooked memories, an extra try leaves enough for the booked tries of the chain's other link.

**Cost.** Such a link makes fewer extra tries. Three seconds of `continental` deliver the same 90,228 requests, with the same waits.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`.
