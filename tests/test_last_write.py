"""A site's mapped note of its last write reads like a written one."""

import struct
from zlib import crc32

import pytest

from swapchain.storage.last_write import LastWrite, MappedLastWrite


def test_every_renewal_shows_also_after_the_note_was_deleted(tmp_path):
    disk = tmp_path / "disks" / "0.db"
    (tmp_path / "traces").mkdir()
    own = MappedLastWrite(disk)
    for count in range(1, 8):
        if count == 4:
            LastWrite(disk).forget()
            own.note((count, 10 * count))
        else:
            own.renew(count, 10 * count)
        assert LastWrite(disk).read() == (count, 10 * count)


@pytest.mark.parametrize("position", [(0, -1), (1, 0), (255, 2**32), (2**63 - 1, 0x0123_4567_89AB_CDEF)])
def test_a_mapped_note_has_two_numbers_and_their_crc32(tmp_path, position):
    (tmp_path / "traces").mkdir()
    own = MappedLastWrite(tmp_path / "disks" / "0.db")
    own.renew(7, 7)
    own.renew(*position)
    numbers = struct.pack("<qq", *position)
    assert (tmp_path / "traces" / "0.written").read_bytes() == numbers + struct.pack("<I", crc32(numbers))
