"""`mirrors.db` had a row for each write of other machines' sites. Those become a file for each site."""

from collections import Counter, defaultdict
from contextlib import closing
from pathlib import Path
from typing import Final

from msgspec import Raw, msgpack

from swapchain.files.presence import exists, matching
from swapchain.files.space import log
from swapchain.storage.database import connect
from swapchain.storage.last_write import WriteNote
from swapchain.storage.packing import Write
from swapchain.storage.salvage import beside, keep_aside, plain_copy
from swapchain.storage.soundness import expect, is_damage, without_sum
from swapchain.storage.store import PACK_SIZE, Store

# Each site's rows are in the order of their places, but for those of the first release.
_ROWS: Final = "SELECT site, place + 1, time, frames FROM writes ORDER BY {}"


def split_mirrors(home: Path, into: Path) -> bool:
    """Makes each site's `N.db` in that new folder, as far as its rows are sound. False if some writes are missing."""
    into.mkdir()
    if not exists(file := home / "mirrors.db"):
        return False
    files, has_noted = _SiteFiles(into), False
    site, time = WriteNote(home / "last-mirrored").read()
    with plain_copy(file) as copy:  # opening the file itself would change it
        try:
            with closing(connect(copy)) as db:
                indexed = db.execute("SELECT 1 FROM sqlite_master WHERE type = 'index'").fetchone()
                with closing(db.execute(_ROWS.format("site, place" if indexed else "rowid"))) as rows:
                    for row in rows:
                        files.add(*row)
                        has_noted |= row[0] == site and row[2] == time
        except Exception as error:
            if not is_damage(error):
                raise
            files.whole = False
        if not files.whole:
            log(f"{file}: is damaged. A copy is kept in {keep_aside([copy, beside(copy, '-wal')], home)}.")
    for each in files.times:
        files.flush(each)
    if files.times.get(site, -1) > time >= 0 and not has_noted:
        stray = keep_aside(matching(into, "*.db"), home)
        log(f"{file}: is from another copy of the run. Its ledgers are kept in {stray}.")
        return False
    return files.whole and files.times.get(site, -1) >= time


class _SiteFiles:
    def __init__(self, folder: Path) -> None:
        self.whole = True
        self.times: dict[int, int] = {}  # by site, of its last write
        self._folder = folder
        self._counts: Counter[int] = Counter()
        self._unwritten: dict[int, list[Write]] = defaultdict(list)
        self._sizes: Counter[int] = Counter()  # of those, in bytes

    def add(self, site: int, number: int, time: int, stored: bytes) -> None:
        """A damaged row is left out, and so are the site's later ones. Those of early releases have no sums."""
        try:
            msgpack.decode(
                frames := without_sum(site + number + time, stored), type=list[tuple[int, int, int, Raw]]
            )
            expect(number == self._counts[site] + 1, "a write is missing")
        except Exception as error:
            if not is_damage(error):
                raise
            self.whole = False
            return
        self._counts[site], self.times[site] = number, time
        self._unwritten[site].append((time, frames))
        self._sizes[site] += len(frames)
        if self._sizes[site] >= PACK_SIZE:
            self.flush(site)

    def flush(self, site: int) -> None:
        del self._sizes[site]
        with closing(Store(self._folder / f"{site}.db")) as store:
            store.overwrite(store.last()[0], self._unwritten.pop(site, []))
