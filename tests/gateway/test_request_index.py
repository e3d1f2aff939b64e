import resource
from contextlib import contextmanager

import psutil

from swapchain.client_protocol.messages import Void


@contextmanager
def no_file_can_grow():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_the_index_is_whole_after_a_time_without_room_and_goes_back_to_its_file(lab):
    history, topic = lab.gateways[0]._publisher.index, ("app", "beech")

    def add(cursors):
        for cursor in cursors:
            history.add_verdict(topic, Void("1", "beech", cursor, f"{cursor:0200}"))

    def written():
        return psutil.Process().io_counters().write_chars

    with no_file_can_grow():
        add(range(1, 20_001))  # three times what the cache holds
        assert history.last_cursor(topic) == 20_000
    before = written()
    add(range(20_001, 40_001))
    assert written() - before > 20_000 * 200
    rows = history.verdicts(topic, 0, 50_000)
    assert [cursor for cursor, _, line in rows if b"%0200d" % cursor in line] == list(range(1, 40_001))
