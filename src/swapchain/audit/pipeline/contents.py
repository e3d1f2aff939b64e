"""`audit/N/contents-SOURCE`: what the rounds so far have left on one machine, so that a missing file is noticed.

A table has one sum over all its files. Sums add up, so it does not matter on which machine a file lies later.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from zlib import crc32

from msgspec import DecodeError, msgpack

from swapchain.files.presence import exists, is_file, matching


def _found(homes: Iterable[Path], rounds: int) -> dict[str, int]:
    """Of the latest round all, and of earlier ones the shelves. Several machines may have one `surveys` file."""
    sums: dict[str, set[int]] = defaultdict(set)
    for home in homes:
        for path in matching(home, "audit/[0-9]*/"):
            number = int(path.name) if path.name.isdecimal() else rounds
            parts = matching(path, "*" if number == rounds - 1 else "*-packed") if number < rounds else ()
            for part in parts:
                for file in [part] if is_file(part) else matching(part, "*/*"):
                    name = bytes(file.relative_to(home))
                    sums[f"audit/{number}/{part.name}"].add(crc32(file.read_bytes(), crc32(name)))
    return {name: sum(each) for name, each in sums.items() if "/contents-" not in name}


def list_contents(home: Path, rounds: int, until: int, source: str) -> None:
    """Once the last of so many rounds has its files in place."""
    listed = msgpack.encode((until, _found([home], rounds)))
    (home / f"audit/{rounds - 1}/contents-{source}").write_bytes(listed)


def lacking(homes: list[Path], rounds: int, until: int, shares: int | None) -> list[str]:
    """What is missing or damaged of so many machines' `shares`.

    With 0 shares, each machine's stands by itself, and only those that are here must be whole. With None, an
    earlier release has held the round, and has listed nothing.
    """
    if shares is None or not rounds:
        return []
    latest = f"audit/{rounds - 1}"
    homes = [home for home in homes if shares or exists(home / latest)]
    expected, lists = Counter[str](), 0
    for file in (file for home in homes for file in matching(home, f"{latest}/contents-*")):
        with suppress(DecodeError, UnicodeError):
            time, sums = msgpack.decode(file.read_bytes(), type=tuple[int, dict[str, int]])
            expected.update(sums)
            lists += time == until
    if lists < (shares or len(homes)):
        return [latest]
    found = _found(homes, rounds)
    return sorted(name for name, total in expected.items() if found.get(name) != total)
