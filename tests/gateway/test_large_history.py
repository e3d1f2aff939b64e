"""All wait for a site that restarts, so it goes through a large history only if something else has written to it."""

import os
import sqlite3
from contextlib import closing

import pytest
from rigs.gateway.histories import TOPIC, extend

from swapchain.client_protocol.messages import Void
from swapchain.formats.entries import Summary
from swapchain.gateway import index_file
from swapchain.gateway.request_index import RequestIndex

ROWS = 25_000


@pytest.fixture
def path(tmp_path):
    assert len(extend(tmp_path / "index", 1, ROWS)) > 4 << 20
    return tmp_path / "index"


@pytest.fixture
def checks(monkeypatch):
    made, check = [], index_file._is_whole
    monkeypatch.setattr(index_file, "_is_whole", lambda db: made.append(db) or check(db))
    return made


def is_believed(path):
    with closing(RequestIndex(path, True)) as index:
        return bool(index.resume("beech", lambda summary: True))


def add_one(index):
    index.add_verdict(TOPIC, Void("1", "beech", ROWS + 1, "1"))
    index.save("beech", Summary())


def test_a_site_that_was_killed_or_stopped_goes_on_at_once(path, checks):
    if not (site := os.fork()):
        try:
            index = RequestIndex(path, True)
            add_one(index)
        finally:
            os._exit(0)
    os.waitpid(site, 0)
    assert is_believed(path) and is_believed(path) and not checks


def test_an_edit_is_noticed(path):
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        assert db.execute("DELETE FROM verdicts WHERE cursor = 7").rowcount
        db.execute("CREATE TABLE grown AS SELECT zeroblob(10000)")
    assert not is_believed(path)


def test_so_is_a_write_between_two_of_the_sites_own(path, checks):
    with closing(RequestIndex(path, True)) as index:
        os.truncate(path, path.stat().st_size + 4096)
        add_one(index)
    assert is_believed(path) and len(checks) == 1


def test_and_a_power_cut(path, checks, monkeypatch):
    monkeypatch.setattr(index_file, "boot_id", lambda: "another")
    assert is_believed(path) and len(checks) == 1
