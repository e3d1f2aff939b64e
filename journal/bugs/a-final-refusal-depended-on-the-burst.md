# A final refusal depended on a request's place in an array

**Found by** an outside check of the clients. Of 501 equal requests, 442 were refused as `too_far`.

**Cause.** A burst borrows stamps from up to 1 ms ahead, and an outside request's deadline runs from its stamp. The check counted the borrowed time as allowed.

**Fix.** An outside request is judged by its own `deadline_ms`. Built-in clients' deadlines run from the present, so nothing changes for them.

**Test.** `test_a_final_refusal_does_not_depend_on_the_place_in_an_array` in `tests/gateway/test_batches.py`.
