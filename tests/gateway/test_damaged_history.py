"""`traces/N.history` is only a view, so a restarted site believes it only if it is exactly what that site wrote."""

import sqlite3
from contextlib import closing, suppress

import pytest
from rigs.gateway.histories import TOPIC, extend

from swapchain.formats.folder import RunFolder
from swapchain.gateway.request_index import RequestIndex

PAGE = 4096


def believed(path, content, *owner):
    path.write_bytes(content)
    with closing(RequestIndex(path, True, *owner)) as index:
        return index.verdicts(TOPIC, 0, 1000) if index.resume("beech", lambda summary: True) else None


def test_no_mix_of_old_and_new_pages_and_no_flipped_bit_changes_an_answer(tmp_path):
    path = tmp_path / "index"
    old, new = extend(path, 1, 100), extend(path, 101, 200)
    rows = believed(path, new)
    assert len(rows) == 200
    torn = [new[:at] + old[at : at + PAGE] + new[at + PAGE :] for at in range(0, len(old), PAGE)]
    flipped = [new[:at] + bytes([new[at] ^ 1 << at % 8]) + new[at + 1 :] for at in range(0, len(new), 401)]
    for content in torn + flipped:
        assert believed(path, content) in (None, rows)


def test_the_file_of_another_site_or_run_is_not_believed(tmp_path):
    content = extend(tmp_path / "index", 1, 3, "ours")
    assert believed(tmp_path / "index", content, "ours")
    assert believed(tmp_path / "index", content, "theirs") is None


@pytest.mark.parametrize("damage", ["DELETE FROM ended", "UPDATE ended SET key = 'other'"])
def test_a_key_that_the_file_has_lost_still_gives_its_request(make_lab, damage):
    lab = make_lab("fault=[{at_ms=3000, do='kill', nodes=['aspen'], for_ms=100}]")
    client = lab.connect("aspen")
    first = client.call("submit", peer="beech", key="k", kind="measure")
    client.call("submit", peer="beech", key="long", kind="measure", pairs=400)
    client.nth("ended", 2)
    lab.until(lambda: client.closed)
    (file,) = RunFolder(lab.path).trace(0).parent.glob(f"{lab.network.names.index('aspen')}.history")
    with closing(sqlite3.connect(file, isolation_level=None)) as db:
        assert db.execute(damage).rowcount
    lab.wait(101)
    assert (
        lab.connect("aspen").call("submit", peer="beech", key="k", kind="measure")["request"]
        == first["request"]
    )


def test_bytes_that_go_bad_under_a_running_site_change_no_answer(tmp_path):
    path, count = tmp_path / "index", 30_000  # more than SQLite keeps in memory
    content = extend(path, 1, count)
    with closing(RequestIndex(path, True)) as index:
        rows = index.verdicts(TOPIC, 0, count)
        with path.open("r+b") as file:
            file.write(content.replace(b"0" * 90, b"1" * 90))
        with suppress(sqlite3.DatabaseError):
            assert sum(a != b for a, b in zip(index.verdicts(TOPIC, 0, count), rows, strict=True)) == 0
