"""`revoked-N` shows whether a folder's map has every revocation that its host has known.

The file is renamed at each revocation, and names its own creation. So an older copy that is put back, even in place,
leaves a second such file or a new one. A change of modes or owners, which looks like a copy otherwise, does neither.
"""

from pathlib import Path
from typing import Final
from zlib import crc32

from swapchain.cluster.access import Access
from swapchain.files.backup_signs import creation
from swapchain.files.durable import sync
from swapchain.files.presence import matching
from swapchain.files.space import with_reserve

_PREFIX: Final = "revoked-"


def note_revocations(home: Path, access: Access) -> None:
    """Of a map that the council has decided."""
    files, file = _files(home), home / f"{_PREFIX}{_count(access)}"
    if access.grants and not (files.keys() == {_count(access)} and file.read_bytes() == _content(file)):
        for earlier in files.values():
            earlier.replace(file)
        with_reserve(file.touch)
        with_reserve(lambda: file.write_bytes(_content(file)))
        sync(file)
        sync(home)


def may_lack_a_revocation(home: Path, access: Access, looks_put_back: bool) -> bool:
    files, count = _files(home), _count(access)
    if max(files, default=0) > count:
        return True
    if (file := files.get(count)) and creation(file) and _is_whole(content := file.read_bytes()):
        return content != _content(file)
    return looks_put_back


def _count(access: Access) -> int:
    return sum(grant.revoked for grant in access.grants.values())


def _files(home: Path) -> dict[int, Path]:
    named = ((file.name.removeprefix(_PREFIX), file) for file in matching(home, f"{_PREFIX}*"))
    return {int(count): file for count, file in named if count.isdecimal()}


def _content(file: Path) -> bytes:
    return _summed(repr(creation(file)).encode())


def _summed(text: bytes) -> bytes:
    return b"%b %08x" % (text, crc32(text))


def _is_whole(content: bytes) -> bool:
    """A damaged file says no more than a missing one."""
    return content == _summed(content.rpartition(b" ")[0])
