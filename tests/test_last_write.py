"""A site's mapped note of its last write reads like a written one."""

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
