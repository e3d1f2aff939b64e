# A holder's clerk could outlive its host

**Found by.** Earlier work on this code, of which only the symptom was kept. We found the cause again by reading.

**How it showed.** A host that ended while its clerk was still loading left the clerk behind. That then did the task which waited in its pipe, in files that a new host might be using.

**Cause.** The clerk asked the kernel to end it with its parent only after its imports, and the request does nothing if the parent has ended already. A shard, a worker of `sim` and every other user of `end_with_parent` had the same gap.

**Fix.** `end_with_parent` is given the parent's id, and ends the process if it has another parent by then. That is not enough for the clerk, since a host keeps its id in `swapchain restart`.
So the host ties the clerk to a pipe before it gives the first task, as a shard does with its fork server. The kernel kills the clerk when that pipe closes.

**Cost.** Two descriptors.

**Test.** `test_a_clerk_that_is_still_loading_ends_with_its_host` and the test after it, in `tests/copies/test_clerk.py`.
