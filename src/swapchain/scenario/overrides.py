"""Applies all the `--set` of one command, and sees that none is replaced by another without a word."""

from collections import defaultdict
from collections.abc import Sequence

from swapchain.errors import BadInput
from swapchain.scenario.notes import note
from swapchain.scenario.source import Place, Source, is_of_a_part

_DEFAULTS = {
    "nodes": "hardware",
    "links": "hardware",
    "demand": "load",
}  # the section, for each table's cells


def key_of(override: str) -> str:
    return override.partition("=")[0].strip()


def note_replaced(earlier: str, later: str) -> None:
    """Of a key that is given twice. A script may well add its own value to those that it was given."""
    note(f"{earlier}: has no effect, because {later} replaces it")


def apply_overrides(source: Source, overrides: Sequence[str]) -> None:
    """A cell, a parameter or a fault's key comes after its table, function or list of faults."""
    ordered = sorted(overrides, key=is_of_a_part)
    written = [source.override(text) for text in ordered]
    last = {place: number for number, values in enumerate(written) for place in values}
    filled = _columns_filled(source, [place for place, by in last.items() if written[by][place] != ""])
    for text, values in zip(ordered, written, strict=True):
        key = key_of(text)
        for table, column in filled:
            if key in _defaults_of(table, column):
                note(f"{key}: has no effect on the table of {table}, because every row is given its own")
        # A cell's key also empties the cell that it stands in for.
        own = {place: value for place, value in values.items() if value != ""} or values
        if own and all(written[last[place]][place] != value for place, value in own.items()):
            later = ordered[last[next(iter(own))]]
            if key_of(later) != key:
                raise BadInput(f"--set: {key}: has no effect, because {key_of(later)} replaces it")
            note_replaced(text, later)


def _columns_filled(source: Source, places: Sequence[Place]) -> list[tuple[str, str]]:
    """Each table and column in which these are all the cells."""
    counts: dict[tuple[str, str], int] = defaultdict(int)
    for owner, _, column in places:
        counts[owner, column] += owner in _DEFAULTS
    return [each for each, count in counts.items() if count and count == len(source.tables[each[0]].lines)]


def _defaults_of(table: str, column: str) -> list[str]:
    names = ("relay_memories", "endpoint_memories") if column == "memories" else (column,)
    return [f"{_DEFAULTS[table]}.{name}" for name in names]
