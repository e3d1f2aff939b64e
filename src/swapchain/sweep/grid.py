"""From keys, values and seeds to the runs of a sweep."""

import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import product
from math import prod
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.plugins import Plugin
from swapchain.scenario.rules import Number
from swapchain.scenario.schema import SEED
from swapchain.scenario.settings import Where, as_word, load
from swapchain.sweep.axes import MAX_RUNS
from swapchain.sweep.versions import THIS_VERSION, Version

CHECKED_FIRST: Final = 200  # settings; loading one takes from 1 ms to seconds

Words = tuple[str, ...]  # a value for each varied key


@dataclass(frozen=True)
class Point:
    """One run. Its scenario travels with it, so that a worker needs none of the user's files."""

    setting: dict[str, str]  # each varied key, and its value as for --set
    seed: int
    scenario: bytes  # shared by all the seeds of a setting
    digest: str  # of all that decides the result, the seed aside
    earlier_digests: tuple[str, ...]  # the same, as other versions have it

    @property
    def key(self) -> str:
        return run_key(self.digest, self.seed)

    def resolve(self) -> Scenario:
        return replace(msgspec.msgpack.decode(self.scenario, type=Scenario), seed=self.seed)


class _Setting(NamedTuple):
    scenario: Scenario  # with a seed of 0
    own_code: bytes
    seeds: Sequence[int]


class Grid:
    """A sweep's runs. A small grid is loaded and checked at once; a large one as its runs come up."""

    def __init__(
        self, source: Where, overrides: Sequence[str], axes: dict[str, list[str]], seeds: Sequence[int]
    ) -> None:
        self._source, self._overrides, self._seeds, self.axes = source, overrides, seeds, axes
        self._settings = prod(map(len, axes.values()))
        self.checked = self._settings <= CHECKED_FIRST
        first = product(*axes.values()) if self.checked else self._sample()
        self._loaded = {words: self._load(words) for words in first}
        self._keys: dict[Words, tuple[str, Sequence[int]]] = {}

    def __len__(self) -> int:
        return self._settings * len(self._seeds)

    def points(self, earlier: Sequence[Version] = ()) -> Iterator[Point]:
        for words in product(*self.axes.values()):
            scenario, code, seeds = self._loaded.get(words) or self._load(words)
            digest, *others = (version.digest(scenario, code) for version in (THIS_VERSION, *earlier))
            self._keys[words] = digest, seeds
            setting, encoded = dict(zip(self.axes, words, strict=True)), msgspec.msgpack.encode(scenario)
            for seed in seeds:
                yield Point(setting, seed, encoded, digest, tuple(others))

    def visited(self) -> Iterator[tuple[Words, int, str]]:
        """The values, seed and key of each run that `points` has reached. This loads nothing."""
        for words, (digest, seeds) in self._keys.items():
            yield from ((words, seed, run_key(digest, seed)) for seed in seeds)

    def _sample(self) -> Iterator[Words]:
        """Along each key, its first and last values and some between, with the other keys at their first."""
        firsts = [values[0] for values in self.axes.values()]
        for at, values in enumerate(self.axes.values()):
            step = 1 + len(values) * len(firsts) // CHECKED_FIRST
            yield from ((*firsts[:at], word, *firsts[at + 1 :]) for word in [*values[::step], values[-1]])
        yield tuple(values[-1] for values in self.axes.values())

    def _load(self, words: Words) -> _Setting:
        scenario = _load(self._source, self._overrides, dict(zip(self.axes, words, strict=True)))
        seedless, code, seeds = replace(scenario, seed=0), _own_code(scenario), self._seeds
        if isinstance(seeds, range):
            seeds = range(scenario.seed, scenario.seed + len(seeds))
        return _Setting(seedless, code, seeds)


def run_key(digest: str, seed: int) -> str:
    return f"{digest}-{seed}"


def make_grid(
    source: Where,
    axes: Mapping[str, Iterable[Any]],
    seeds: int | Iterable[int] | None,
    overrides: Sequence[str],
) -> Grid:
    """`seeds` is a list, or how many to take from the scenario's own seed up. By default, five."""
    values = {key: list(each) if _is_list(each) else [each] for key, each in axes.items()}
    if "seed" in values and seeds is not None:
        raise BadInput("seeds are given twice: as a count or list, and as a key to vary")
    chosen = _seeds(values.pop("seed", 5 if seeds is None else seeds))
    words = {key: list(dict.fromkeys(map(as_word, each))) for key, each in values.items()}
    runs = len(chosen) * prod(map(len, words.values()))
    if not 0 < runs <= MAX_RUNS:
        raise BadInput(f"the sweep has {runs:,} runs, and must have from 1 to {MAX_RUNS:,}")
    return Grid(source, overrides, words, chosen)


def _is_list(values: object) -> bool:
    return isinstance(values, Iterable) and not isinstance(values, str)


def _seeds(seeds: int | Iterable[Any]) -> Sequence[int]:
    if isinstance(seeds, int):
        return range(Number(1, MAX_RUNS, whole=True).at("seeds", seeds))
    words = map(as_word, seeds)
    return list(dict.fromkeys(SEED.at("seed", int(word) if word.isdecimal() else word) for word in words))


def _load(source: Where, overrides: Sequence[str], setting: dict[str, str]) -> Scenario:
    changes = [f"{key}={word}" for key, word in setting.items()]
    try:
        return load(source, [*overrides, *changes])
    except BadInput as error:
        if not changes:
            raise
        raise BadInput(f"with {' and '.join(changes)}: {str(error).removeprefix('--set: ')}") from None


def _own_code(scenario: Scenario) -> bytes:
    """The modules of a user's own order, policy and routes, so that editing one makes its runs stale."""
    code = b""
    for key in ("order", "policy", "route"):
        if ":" in (name := getattr(scenario.protocol, key)):
            Plugin(f"protocol.{key}", name)
            file = getattr(sys.modules[name.partition(":")[0]], "__file__", None)
            code += Path(file).read_bytes() if file and Path(file).is_file() else b""
    return code
