"""A machine's write log: its sites' latest writes, which are durable here before they are in the sites' own files.

A site's disk is its `Store`, followed by the log's writes that follow on from it. The log is two files of zeros,
`disks/log-0` and `disks/log-1`, which are overwritten from the start in turn. Each such pass is a *lap*. A lap is a
row of batches. A batch has a head and a list of `NumberedWrite`s, and shares no block with another, so a torn one
harms no earlier one. A lap ends before the first batch that has a wrong checksum or belongs to another lap.

A rollback cannot take writes out of the log. It *cuts* them off: `disks/log-cuts` has, for each such site, the time
up to which the log's writes no longer count.
"""

import fcntl
import os
import secrets
import struct
from collections import defaultdict
from collections.abc import Callable, Container, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from shutil import disk_usage
from threading import Timer
from time import sleep
from typing import Final
from zlib import crc32

from msgspec import DecodeError, Raw, Struct, json, msgpack

from swapchain.errors import BadInput
from swapchain.files.durable import sync, write_durably
from swapchain.files.held_folder import is_gone
from swapchain.files.presence import exists, matching
from swapchain.files.space import extend, with_reserve
from swapchain.storage.salvage import keep_aside, salvage
from swapchain.storage.soundness import expect, is_damage
from swapchain.storage.store import NumberedWrite, Store

FORMAT: Final = 2
BLOCK: Final = 4096  # bytes

_MAGIC: Final = b"swapwlog"
# The magic, the format, the lap's number, the lap's random salt, and the size and checksum of what follows.
_HEAD: Final = struct.Struct("<8sIQIQI")
_LIST: Final = struct.Struct(">BI")  # how MessagePack starts a long list
_ZEROS: Final = bytes(BLOCK)
_LAP_FOR_EACH_SITE: Final = (
    256 << 10
)  # bytes. Moving a lap costs a commit for each site, however little it wrote
_LONGEST_LAP: Final = 64 << 20  # a site that restarts reads the whole log
_SITES_A_THREAD: Final = 128
_MOST_THREADS: Final = 8
_LARGE_LAP: Final = 8 << 20  # bytes
_AMPLE: Final = 2 << 30
_MOST_HELD: Final = 256  # files
_FREED_AFTER_S: Final = 0.5


class _Owner(Struct, array_like=True, gc=False):
    """As much of a `NumberedWrite`."""

    site: int
    number: int
    time: int


_decode: Final = msgpack.Decoder(list[NumberedWrite]).decode
_decode_owners: Final = msgpack.Decoder(list[_Owner]).decode
_split: Final = msgpack.Decoder(list[Raw]).decode


def lap_file(disks: Path, lap: int) -> Path:
    return disks / f"log-{lap % 2}"


def lap_size(sites: int) -> int:
    return min(_LAP_FOR_EACH_SITE * sites, _LONGEST_LAP)


def list_head(length: int) -> bytes:
    """It makes a MessagePack list of so many encoded items that follow it."""
    return _LIST.pack(0xDD, length)


def cuts_file(disks: Path) -> Path:
    return disks / "log-cuts"


def create(disks: Path, size: int) -> None:
    """Make an empty log."""
    allocate(disks, size)
    fill(disks, size)


def allocate(disks: Path, size: int) -> None:
    """The quick half of `create`. The log has its room, and can be read, but must not be written before `fill`."""
    for lap in (0, 1):
        with lap_file(disks, lap).open("x+b") as file:
            extend(file.fileno(), size)


def fill(disks: Path, size: int) -> None:
    """Write the blocks now, so that a later sync has no metadata to write."""
    for lap in (0, 1):
        with lap_file(disks, lap).open("r+b", buffering=BLOCK) as file:
            for _ in range(size // BLOCK):  # larger writes would make larger pages in the kernel's cache
                file.write(_ZEROS)
        sync(lap_file(disks, lap))
    sync(disks)


class LapWriter:
    """Overwrites the lap before the last, which must have been moved. After an error, it must not be used again."""

    def __init__(self, disks: Path, lap: int) -> None:
        self._size = 0  # bytes so far
        self._lap = lap
        self._salt = secrets.randbits(32)  # so that no bytes left in the file can pass for a batch
        self._path = lap_file(disks, lap)
        self._file = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644)
        if not os.fstat(self._file).st_size:  # somebody has deleted the log
            try:
                sync(disks)
            except OSError:
                self.close()
                raise

    def fits(self, size: int, lap_size: int) -> bool:
        """Whether writes of this size in all would end within so many bytes."""
        return self._size + _HEAD.size + _LIST.size + size <= lap_size

    def append(self, writes: list[bytes]) -> None:
        """Each is encoded. They are durable when this returns."""
        body = list_head(len(writes)) + b"".join(writes)
        head = _HEAD.pack(_MAGIC, FORMAT, self._lap, self._salt, len(body), _sum(body, self._lap, self._salt))
        self._write(b"".join((head, body, _ZEROS[: -(len(head) + len(body)) % BLOCK])))

    def _write(self, rest: bytes) -> None:
        while rest:
            written = os.pwrite(self._file, rest, self._size)
            self._size += written
            rest = rest[written:]
        os.fdatasync(self._file)
        if is_gone(self._file, self._path):
            self._put_back()

    def _put_back(self) -> None:
        """Somebody has deleted or replaced the file, which has the only copy of both sites' latest writes."""
        write_durably(self._path, Path(f"/proc/self/fd/{self._file}").read_bytes())
        gone, self._file = self._file, os.open(self._path, os.O_WRONLY)
        os.close(gone)

    def close(self) -> None:
        os.close(self._file)


class _LapReader:
    """What one of the two files holds. It can follow a file that is being written."""

    def __init__(self, path: Path, only: Container[int] | None) -> None:
        self._only = only
        self.identity = (-1, 0)  # the lap's number and salt
        self.writes: dict[int, list[Raw]] = defaultdict(list)  # by site
        self._path = path
        self.size = 0  # bytes

    def catch_up(self) -> None:
        try:
            file = os.open(self._path, os.O_RDONLY)
        except FileNotFoundError:
            return self._start((-1, 0))
        try:
            identity, _ = _batch(self._path, file, 0)
            if identity != self.identity:
                self._start(identity)
            for body, end in _bodies(self._path, file, self.size, identity):
                for owner, write in zip(_decode_owners(body), _split(body), strict=True):
                    if owner.time < 0:  # `NumberedWrite.none`, which is only for the holders
                        continue
                    if self._only is None:
                        self.writes[owner.site].append(write)
                    elif owner.site in self._only:
                        self.writes[owner.site].append(write.copy())  # or it would keep the whole batch
                self.size = end
        finally:
            os.close(file)

    def _start(self, identity: tuple[int, int]) -> None:
        self.identity, self.size = identity, 0
        self.writes.clear()


def _batch(path: Path, file: int, offset: int) -> tuple[tuple[int, int], bytes]:
    """Its lap's identity and its body, which is empty if there is no whole batch here.

    The checksum covers neither the format nor the upper half of the lap's number, so it overrules both. A later format
    must therefore work its checksum out differently.
    """
    head = os.pread(file, _HEAD.size, offset).ljust(_HEAD.size, b"\0")
    magic, version, lap, salt, size, checksum = _HEAD.unpack(head)
    if magic == _MAGIC and (size <= _LONGEST_LAP or size <= os.fstat(file).st_size):
        body = os.pread(file, size, offset + _HEAD.size)
        if _sum(body, lap, salt) == checksum:
            return (lap & 0xFFFFFFFF, salt), body
    if magic == _MAGIC and version > FORMAT and not offset:
        raise BadInput(
            f"{path}: has write log format {version}, newer than this swapchain's {FORMAT}; upgrade. "
            "If no later swapchain has used the folder, the file is damaged; move it away"
        )
    return (-1, 0), b""


def _bodies(path: Path, file: int, offset: int, identity: tuple[int, int]) -> Iterator[tuple[bytes, int]]:
    """Of that lap's batches from there on, each with the offset of the next."""
    while (batch := _batch(path, file, offset))[1] and batch[0] == identity:
        offset += -(-(_HEAD.size + len(batch[1])) // BLOCK) * BLOCK
        yield batch[1], offset


def read_laps(folder: Path) -> list[tuple[int, list[bytes]]]:
    """Of a log that nobody is writing, each lap's number and the bodies of its batches, in order."""
    laps = []
    for path in lap_file(folder, 0), lap_file(folder, 1):
        with suppress(FileNotFoundError), path.open("rb") as file:
            identity, _ = _batch(path, file.fileno(), 0)
            laps.append((identity[0], [body for body, _ in _bodies(path, file.fileno(), 0, identity)]))
    return sorted(laps)


class Logged(Mapping[int, list[NumberedWrite]]):
    """A log's writes by site. A site's are decoded when they are asked for, and so lie side by side in memory."""

    def __init__(self, encoded: dict[int, list[Raw]]) -> None:
        self._encoded = encoded

    def __getitem__(self, site: int) -> list[NumberedWrite]:
        return _decoded(self._encoded[site])

    def __iter__(self) -> Iterator[int]:
        return iter(self._encoded)

    def __len__(self) -> int:
        return len(self._encoded)

    def split(self, count: int) -> list["Logged"]:
        """Into at most so many shares, with about as many writes in each."""
        shares: list[dict[int, list[Raw]]] = [{} for _ in range(count)]
        sizes = [0] * count
        for site, writes in sorted(self._encoded.items(), key=lambda item: -len(item[1])):
            least = sizes.index(min(sizes))
            shares[least][site] = writes
            sizes[least] += len(writes)
        return [Logged(share) for share in shares if share]

    def without(self, sites: Container[int]) -> "Logged":
        return Logged({site: writes for site, writes in self._encoded.items() if site not in sites})


def _decoded(writes: list[Raw]) -> list[NumberedWrite]:
    return _decode(b"".join([list_head(len(writes)), *writes]))


class LogReader:
    """Reads these laps, or else the whole log. Read a site's writes first and its `Store` afterwards: they may move.

    A process that needs `only` some sites' writes says so, since it would never give the others' memory back.
    """

    def __init__(self, disks: Path, laps: range = range(2), only: Container[int] | None = None) -> None:
        self._disks = disks
        self._laps = [_LapReader(lap_file(disks, lap), only) for lap in laps]

    def read(self) -> Logged:
        """What the log holds now."""
        laps, cuts = self._catch_up(), _read_cuts(self._disks)
        sites = {site for lap in laps for site in lap.writes}
        return Logged({site: writes for site in sorted(sites) if (writes := _after(cuts, site, laps))})

    def read_site(self, site: int) -> list[NumberedWrite]:
        laps = self._catch_up()
        return _decoded(_after(_read_cuts(self._disks), site, laps))

    def _catch_up(self) -> list[_LapReader]:
        for lap in self._laps:
            lap.catch_up()
        return sorted(self._laps, key=lambda lap: lap.identity)


def move(disk: Path, writes: list[NumberedWrite], pack: bool = True) -> int:
    """Make these of the log's writes durable in a site's own file. Returns how many writes that holds.

    No write is skipped in silence: if they do not continue this file, the error `is_damage`.
    """
    with closing(Store(disk)) as store:
        count = store.take_in(writes, pack)
        expect(not writes or store.holds(writes[-1][1:3]), "the write log's writes do not continue it")
        return count


def mend(
    disk: Path,
    writes: list[NumberedWrite],
    pack: bool = True,
    before_cutting: Callable[[], object] = lambda: None,
) -> bool:
    """For a dead site: make its file sound, and move those that continue it. False if something has been lost."""
    whole = not salvage(disk, before_cutting)
    with closing(Store(disk)) as store:
        store.take_in(writes, pack)
        return whole and (not writes or store.holds(writes[-1][1:3]))


def move_all(
    logged: Mapping[int, list[NumberedWrite]],
    move_one: Callable[[int, list[NumberedWrite]], object],
    sites_a_thread: int = _SITES_A_THREAD,
) -> None:
    """Call `move_one` for each site. A move waits for three syncs, so with many sites several are under way at once."""
    with ThreadPoolExecutor(min(1 + len(logged) // sites_a_thread, _MOST_THREADS)) as pool:
        list(pool.map(lambda site: move_one(site, logged[site]), logged))


def cut(disks: Path, site: int, last_time: int) -> None:
    """The log's writes of a dead site no longer count, of which the last began then. Hold the `lock`."""
    cuts = _read_cuts(disks)
    write_durably(cuts_file(disks), json.encode(cuts | {site: max(last_time, cuts.get(site, -1))}))


def roll_back(disk: Path, site: int, last_time: int, time: int, now: int, by_a_write: bool = False) -> None:
    """`Store.roll_back` for a dead site, whose last write began at `last_time`. Hold the `lock`."""
    move(disk, LogReader(disk.parent, only={site}).read_site(site))
    cut(disk.parent, site, last_time)
    with closing(Store(disk)) as store:
        (store.roll_back_by_a_write if by_a_write else store.roll_back)(time, now)


def take_in(disks: Path, disk_of: Callable[[int], Path], unmoved: range = range(2)) -> set[int]:
    """Move the rest of a log that nobody is writing, if there is one. Somebody waits for that.

    Returns the sites whose files were damaged, or could not take all their writes.
    """
    lacking: set[int] = set()

    def move_one(site: int, writes: list[NumberedWrite]) -> None:
        try:
            with_reserve(partial(move, disk_of(site), writes, False))
        except Exception as error:
            if not is_damage(error):
                raise
            if not mend(disk_of(site), LogReader(disks, only={site}).read_site(site), False):
                lacking.add(site)

    move_all(LogReader(disks, unmoved).read(), move_one, 1)
    return lacking


def remove(
    disks: Path,
    disk_of: Callable[[int], Path],
    unmoved: range = range(2),
    move_quickly: Callable[[], bool] = lambda: False,
) -> set[int]:
    """`take_in` the log and delete it. If some site lacks writes, it is kept aside.

    `move_quickly` is tried first, and returns True only if every write is then durable in its site's file.
    """
    # A mover that has been killed may not have ended yet.
    with _freeing_later(disks), lock(disks) if exists(lap_file(disks, 0)) else nullcontext():
        lacking = set() if move_quickly() else take_in(disks, disk_of, unmoved)
        files = lap_file(disks, 0), lap_file(disks, 1), cuts_file(disks)  # the cuts must outlast the laps
        if lacking:
            keep_aside(list(files), disks.parent)
        for file in files:
            with suppress(FileNotFoundError):
                file.unlink()
                sync(disks)
    return lacking


@contextmanager
def _freeing_later(disks: Path) -> Iterator[None]:
    """A large log that is deleted meanwhile keeps its blocks a little longer, as SQLite's do, if there is ample room.

    A disk that discards freed blocks would hold up every sync behind that.
    """
    is_large = False
    with ExitStack() as held:
        with suppress(OSError):
            if lap_file(disks, 0).stat().st_size >= _LARGE_LAP and disk_usage(disks).free > _AMPLE:
                for file in (lap_file(disks, 0), lap_file(disks, 1), *matching(disks, "*-wal")[:_MOST_HELD]):
                    held.callback(os.close, os.open(file, os.O_PATH))
                is_large = True
        yield
        if is_large:
            freeing = Timer(_FREED_AFTER_S, held.pop_all().close)
            freeing.daemon = True
            freeing.start()


@contextmanager
def lock(disks: Path, meanwhile: Callable[[], None] = lambda: None) -> Iterator[None]:
    """Keeps a rollback and the moving of a lap apart. Otherwise writes could be moved after they were cut off.

    A script that copies a machine's folder holds the lock of its first shard's log. So inherited shards share that.
    """

    def take(file: int, kind: int) -> None:
        held.callback(os.close, file)
        while not try_lock(file, kind):
            meanwhile()
            sleep(0.002)

    with ExitStack() as held:
        if (shards := disks.parent.parent).name == "shards":
            with suppress(FileNotFoundError):
                take(os.open(lap_file(shards.with_name("disks"), 0), os.O_RDONLY), fcntl.LOCK_SH)
        take(os.open(lap_file(disks, 0), os.O_RDWR | os.O_CREAT, 0o644), fcntl.LOCK_EX)
        yield


def try_lock(file: int, kind: int = fcntl.LOCK_EX) -> bool:
    try:
        fcntl.flock(file, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _sum(body: bytes, lap: int, salt: int) -> int:
    return crc32(body, (lap + salt) & 0xFFFFFFFF)


def _read_cuts(disks: Path) -> dict[int, int]:
    try:
        return json.decode(cuts_file(disks).read_bytes(), type=dict[int, int])
    except (FileNotFoundError, DecodeError):  # writes that come back for lack of it make only an older disk
        return {}


def _after(cuts: dict[int, int], site: int, laps: list[_LapReader]) -> list[Raw]:
    writes = list(chain.from_iterable(lap.writes.get(site, ()) for lap in laps))
    if site not in cuts:
        return writes
    return [raw for raw, write in zip(writes, _decoded(writes), strict=True) if write.time > cuts[site]]
