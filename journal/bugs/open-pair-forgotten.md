# A site forgot a pair that was still open

**Found by** an outside check of the clients.

**How it showed.** A program held a pair for 100 s, while another got 17,000 at the same site. That end then refused the held pair as `unknown_pair`, and the other end used it.
The audit saw nothing, since the refusal never reached the endpoint.

**Cause.** The gateway kept the last 16,384 pairs, "far more than can be open". That counted the pairs that are open at once, not those that open during one pair's window.

**Fix.** It forgets the oldest pair that is used or closed.

**Cost.** Each opening looks past the pairs that have been held for so long.

**Test.** `test_an_open_pair_is_not_forgotten_however_many_open_after_it` in `tests/gateway/test_using_pairs.py`.
