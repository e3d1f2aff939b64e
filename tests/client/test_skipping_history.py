from rigs.client.star import write_star
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.client import connect


def test_a_client_that_skips_its_history_hears_all_that_comes_later_and_no_more(cluster):
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a", timeout_s=HANG_TIMEOUT) as a:
        list(a.follow(a.submit("b", "old", kind="measure", pairs=5)))
        with connect(cluster.out, "b", timeout_s=HANG_TIMEOUT) as b:
            list(b.follow(b.accept()))
        with connect(cluster.out, "b", timeout_s=HANG_TIMEOUT, history=False) as b:
            cluster.fault("kill", "b", 20)
            b.ask("a", "old", incoming=True)
            b.submit("a", "new", kind="measure", pairs=2)
            events = b.events()
            assert next(events).key == "new"
            assert next(events).cursor == a.ask("b", "old").cursor + 1
