# Two requests got no pair where one alone is served

**Found by** the explorer, in case 990072119. 0.2.0 fails it too.

**How it showed.** On four links that succeed once in ten tries, with relays of two memories, a request from each end expired after 41 simulated minutes. One alone was delivered.

**Cause.** The plan books one try for each link, and leaves nine more to whatever time stays free. In the traces, the two sites' chains took every tick in turn, so no chain
had a late try. Its chance then falls from 0.17 to one in ten thousand. `plan` does estimate only 0.002 pairs a second.

**Fix.** A relay books a chain's late rounds, by the chance that they are needed, if they raise its chance over eight times as much as its length.

**What failed.** At first it booked them whenever they raised the chance more than the length. Many routes lie just at that edge. Three busy ones gained 38% and 41%, and lost 33%, and `continental` lost 0.4%.

**Cost.** Below the factor of eight, requests still take each other's late rounds, which slows them. `continental`'s figures are unchanged.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`, and `tests/faults/test_competing_requests.py` on 24 drawn routes with one to four memories. Four of those stalled before.
