# Two requests got no pair where one alone is served

**Found by** the explorer, in case 990072119. 0.2.0 fails it too.

**How it showed.** On four links that succeed once in ten tries, with relays of two memories, a request from each end expired after 41 simulated minutes. One alone was delivered.

**Cause.** The plan books one try for each link, and leaves nine more to whatever time stays free. In the traces, the two sites' chains took every tick in turn, so no chain
had a late try. Its chance then falls from 0.17 to one in ten thousand. `plan` does estimate only 0.002 pairs a second.

**Fix.** None was tried. Booking the tries that a chain needs, where it fills a relay, should help.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`, which is expected to fail.
