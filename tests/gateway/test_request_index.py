import resource
from contextlib import closing, contextmanager

from swapchain.client_protocol.messages import Void
from swapchain.formats.entries import Summary
from swapchain.gateway.request_index import RequestIndex, Topic

TOPIC = Topic("app", "beech")


@contextmanager
def no_file_can_grow():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def add(index, first, last):
    for cursor in range(first, last + 1):
        index.add_verdict(TOPIC, Void("1", "beech", cursor, f"{cursor:0200}"))


def cursors(index, after=0):
    return [cursor for cursor, _, line in index.verdicts(TOPIC, after, 50_000) if b"%0200d" % cursor in line]


def test_the_index_is_whole_after_a_time_without_room_and_goes_back_to_its_file(tmp_path):
    with closing(RequestIndex(tmp_path / "index", False)) as index:
        add(index, 1, 5000)
        with no_file_can_grow():
            add(index, 5001, 20_000)
            assert index.latest(TOPIC)[0] == 20_000
            assert cursors(index, 10) == list(range(11, 20_001))
        add(index, 20_001, 40_000)
        assert sum(file.stat().st_size for file in tmp_path.iterdir()) > 30_000 * 200
        assert cursors(index) == list(range(1, 40_001))


def test_a_restarted_site_keeps_its_index_only_as_far_as_a_mark_that_fits_the_ledger(tmp_path):
    def reopened(fits):
        with closing(RequestIndex(tmp_path / "index", True)) as index:
            return bool(index.resume("beech", lambda summary: fits)), cursors(index)

    with closing(RequestIndex(tmp_path / "index", False)) as index:
        add(index, 1, 3)
        index.save("beech", Summary())
        add(index, 4, 5)
    assert reopened(True) == (True, [1, 2, 3])
    assert reopened(False) == (False, [])
    (tmp_path / "index").write_bytes(b"damaged" * 1000)
    assert reopened(True) == (False, [])
