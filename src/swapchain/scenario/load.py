"""Finds a scenario, applies overrides to it, and checks it."""

import re
from collections.abc import Sequence
from pathlib import Path

import msgspec

from swapchain.collector import without_collector
from swapchain.errors import BadInput
from swapchain.files.presence import exists, is_dir, is_file, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Commit, Scenario
from swapchain.formats.seal import identities
from swapchain.plugins.names import is_of_a_session, named_functions
from swapchain.scenario.cells import refuse_unnamed_direction
from swapchain.scenario.notes import note, note_surprises
from swapchain.scenario.overrides import apply_overrides
from swapchain.scenario.resolve import resolve
from swapchain.scenario.rules import suggest
from swapchain.scenario.source import Source
from swapchain.scenario.write import to_source

PACKAGED = Path(__file__).parent.parent / "scenarios"


def packaged_names() -> list[str]:
    return sorted(file.parent.name for file in matching(PACKAGED, "*/scenario.toml"))


def load_scenario(
    source: str | Path | None = None, overrides: Sequence[str] = (), commit: Commit | None = None
) -> Scenario:
    """Reads a TOML file, a folder with scenario.toml, a run folder or a packaged name; None is the demo.

    `overrides` are written as for `--set`. Raises `BadInput`, with the place and the cause.
    `commit` takes the place of the default of `protocol.commit`, where work that began with another goes on.
    """
    path = PACKAGED / "demo" / "scenario.toml" if source is None else _find(Path(source))
    if path.name != "scenario.json":
        written = Source.read(path)
        if commit:
            written.keys.setdefault("protocol.commit", commit)
        return _finish(written, overrides)
    try:
        scenario = RunFolder(path.parent).sealed_scenario()
    except msgspec.DecodeError as error:
        raise BadInput(f"{path.parent}: is a damaged run folder: {error}") from None
    if named_functions(scenario).keys() - identities(scenario.seals or ()).keys():
        note(
            f"{path.parent}: has no sealed copy of its own code, so that is taken from your files as they are now"
        )
    if overrides:
        refuse_unnamed_direction(overrides)
        return with_overrides(scenario, overrides)
    note_surprises(scenario)
    return scenario


def with_overrides(scenario: Scenario, overrides: Sequence[str] = ()) -> Scenario:
    """What loading the scenario's files with these overrides would give, without the files.

    A changed default reaches every node, link and request that had no value of its own. A scenario that
    was built in code comes back checked, and with its nodes numbered in the order of their names.
    It keeps the sealed copy of each function that no override names anew.
    """
    anew = {name for name in re.findall(r"[\w.]+:\w+", " ".join(overrides)) if not is_of_a_session(name)}
    source = to_source(scenario)
    source.seals = tuple(each for each in source.seals if each.function not in anew)
    changed = _finish(source, overrides)
    named = named_functions(changed) if source.seals else {}
    seals = tuple(each for each in source.seals if each.function in named)
    return msgspec.structs.replace(changed, seals=seals or msgspec.UNSET)


def _finish(source: Source, overrides: Sequence[str]) -> Scenario:
    apply_overrides(source, overrides)
    if overrides:
        source.label += " with --set"
    with without_collector():
        scenario = resolve(source)
    note_surprises(scenario)
    return scenario


def _find(path: Path) -> Path:
    """The user's own folder comes before a packaged scenario of the same name, but a file such as a script does not."""
    if exists(path) and not is_dir(path) and str(path) not in packaged_names():
        return path
    for file in (path / "scenario.toml", path / "scenario.json"):
        if is_file(file):
            return file
    if str(path) in packaged_names():
        return PACKAGED / path / "scenario.toml"
    if is_dir(path):
        others = sorted(str(file) for file in matching(path, "*.toml"))
        raise BadInput(f"{path}: holds no scenario.toml{suggest('scenario.toml', others)}")
    beside = [*path.parent.glob("*.toml")]  # harmless if wrong
    beside += [file.parent for file in path.parent.glob("*/scenario.*")]  # harmless if wrong
    known = dict.fromkeys([*packaged_names(), *sorted(map(str, beside))])
    raise BadInput(f"{path}: is no file, folder or packaged scenario{suggest(str(path), known)}")
