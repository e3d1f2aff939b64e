# A site called a peer unused though it had made requests to it

**Found by** an outside check of the manual. A site delivered a request of its own, both sites were killed, and only the first came back. Its `pong` listed the peer as `unused`.

**Who was misled.** The Python client uses the list only to let `accept` go on, and `accept` takes only the peer's requests, so it was right. A program on the bare protocol that
waited for its whole history, as the manual describes, stopped waiting and lacked its own requests' events.

**Cause.** `is_unused` was written for `accept`, and read only the peer's stream. A ledger's summary counts both, so the answer also changed once there was a summary.

**Fix.** It reads both streams. We first only reworded the manual, but released programs rely on the old words.

**Cost.** `accept` without a `peer` or `key` now waits for such a peer before the first summary too, as it did after it and as the manual says.

**Test.** `test_so_does_one_that_the_site_made_itself` in `tests/gateway/test_unused_peers.py`.
