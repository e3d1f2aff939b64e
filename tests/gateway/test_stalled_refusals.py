"""What a site says while it waits for its disk."""

import errno
import time

from swapchain.files.space import io_error, is_passing


def test_a_site_that_is_slow_to_try_a_failing_disk_again_does_not_call_it_full(make_lab):
    client = (lab := make_lab()).connect("aspen")
    is_passing(OSError(errno.EIO, "failing"))
    while io_error():
        time.sleep(0.05)
    ref = client.send("submit", peer="beech", key="k", kind="measure")
    lab.gateways[0].serve_stalled()
    lab.exchange()
    ((answered, reason),) = [(each["ref"], each["reason"]) for each in client.all("refused")]
    assert (answered, reason) == (ref, "disk_error")
