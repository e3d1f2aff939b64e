"""From keys, values and seeds to the runs of a sweep."""

import dataclasses
import os
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from itertools import product
from math import prod
from numbers import Integral
from typing import Any, Final, NamedTuple

import msgspec
from msgspec.structs import replace

from swapchain.errors import BadInput, RunFailed
from swapchain.formats.scenario_model import Commit, Scenario
from swapchain.formats.seal import Seal
from swapchain.plugins.seals import seal
from swapchain.scenario.objects import is_frame
from swapchain.scenario.overrides import key_of, note_replaced
from swapchain.scenario.resolve import PINNED_DURATION
from swapchain.scenario.rules import Number
from swapchain.scenario.schema import SEED
from swapchain.scenario.settings import as_word
from swapchain.scenario.words import number_in
from swapchain.sealing import tried, with_seals
from swapchain.sweep.axes import MAX_RUNS
from swapchain.sweep.sources import ENDS, NAMING_KEYS, SCENARIO, Scenarios, Sources, route_km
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
    seals: tuple[Seal, ...]

    @property
    def key(self) -> str:
        return run_key(self.digest, self.seed)

    def resolve(self) -> Scenario:
        scenario = msgspec.msgpack.decode(self.scenario, type=Scenario)
        return replace(scenario, seed=self.seed, seals=self.seals or msgspec.UNSET)

    def tried(self) -> "Point":
        """With the answers that its own functions give here, which a worker elsewhere must give too."""
        return dataclasses.replace(self, seals=tried(self.resolve()).seals or ())


class _Setting(NamedTuple):
    scenario: Scenario  # with a seed of 0, and without its seals
    seals: tuple[Seal, ...]
    seeds: Sequence[int]


class Grid:
    """A sweep's runs. A small grid is loaded and checked at once; a large one as its runs come up."""

    def __init__(self, sources: Sources, axes: dict[str, list[str]], seeds: Sequence[int]) -> None:
        self.sources, self._seeds, self.axes = sources, seeds, axes
        self._seal = cache(seal)  # once for all its runs
        self._settings = prod(map(len, axes.values()))
        self.distances: dict[Words, float | None] = {}  # between src and dst, if either is varied
        self._first: dict[
            str | None, tuple[Words, Scenario]
        ] = {}  # that was loaded from each of `_sources_of`
        first = product(*axes.values()) if self._settings <= CHECKED_FIRST else self._sample()
        self._loaded = {words: self._load(words) for words in first}
        self._refuse_replaced_values()
        # Whether all its runs can be listed quickly. Each seed of a generated network takes a load of its own.
        self.small = (len(self) if sources.shape else self._settings) <= CHECKED_FIRST
        self._keys: list[tuple[Words, str, Sequence[int]]] = []

    def __len__(self) -> int:
        return self._settings * len(self._seeds)

    def points(self, earlier: Sequence[Version] = (), done: Container[str] = ()) -> Iterator[Point]:
        """The digests of `earlier` versions are slow to work out, and left out where all seeds are `done`."""
        self._keys = []
        for words in product(*self.axes.values()):
            setting = self.setting(words)
            for scenario, seals, seeds in self._draws(words):
                code = b"".join(map(_code_of, seals))
                digest = THIS_VERSION.digest(scenario, code)
                missing = earlier and any(run_key(digest, seed) not in done for seed in seeds)
                others = [version.digest(scenario, code) for version in earlier] if missing else []
                self._keys.append((words, digest, seeds))
                encoded = msgspec.msgpack.encode(scenario)
                for seed in seeds:
                    yield Point(setting, seed, encoded, digest, tuple(others), seals)

    def visited(self) -> Iterator[tuple[Words, int, str]]:
        """The values, seed and key of each run that `points` has reached. This loads nothing."""
        for words, digest, seeds in self._keys:
            yield from ((words, seed, run_key(digest, seed)) for seed in seeds)

    def setting(self, words: Words) -> dict[str, str]:
        return dict(zip(self.axes, words, strict=True))

    def _draws(self, words: Words) -> Iterator[_Setting]:
        """Each seed draws a generated network anew, so that an interval covers the draw too."""
        loaded = self._loaded.get(words) or self._load_later(words)
        if not self.sources.shape:
            yield loaded
            return
        for seed in loaded.seeds:
            scenario = self.sources.load(self.setting(words), seed)
            self._refuse_edits(words)
            yield _Setting(_seedless(scenario), loaded.seals, [seed])

    def _sample(self) -> Iterator[Words]:
        """Along each key, its first and last values and some between, with the other keys at their first."""
        firsts = [values[0] for values in self.axes.values()]
        for at, values in enumerate(self.axes.values()):
            step = 1 + len(values) * len(firsts) // CHECKED_FIRST
            yield from ((*firsts[:at], word, *firsts[at + 1 :]) for word in [*values[::step], values[-1]])
        yield tuple(values[-1] for values in self.axes.values())

    def _refuse_replaced_values(self) -> None:
        """Two values of a key must not come to one scenario everywhere, if they do so only through other keys."""
        for at, key in enumerate(self.axes):
            alike: dict[tuple[str, str], bool] = {}
            settings: dict[Words, list[Words]] = {}  # that differ in this key alone
            for words in self._loaded:
                others = settings.setdefault((*words[:at], *words[at + 1 :]), [])
                for other in others:
                    both = other[at], words[at]
                    same = alike.get(both, True) and self._loaded[other] == self._loaded[words]
                    alike[both] = same
                others.append(words)
            firsts = self.setting(next(iter(self._loaded)))
            for both in (both for both, same in alike.items() if same):
                alone = []
                with suppress(BadInput):  # then another key is needed, and replaces nothing
                    alone = [_seedless(self.sources.load_alone(firsts | {key: word}, key)) for word in both]
                if alone and alone[0] != alone[1]:
                    raise BadInput(
                        f"{key}: {' and '.join(both)} give the same runs, because another key replaces what differs"
                    )

    def _load_later(self, words: Words) -> _Setting:
        loaded = self._load(words)
        self._refuse_edits(words)
        return loaded

    def _refuse_edits(self, words: Words) -> None:
        """After a load. Its files must still give what they gave first, or one table would mix two experiments."""
        for first, scenario in dict(self._first[each] for each in self._sources_of(words)).items():
            if self.sources.load(self.setting(first)) != scenario:
                raise RunFailed("the scenario's files were edited during the sweep; give the command again")

    def _sources_of(self, words: Words) -> list[str | None]:
        """Its scenario, with the files that every run is given, and the files that its values name."""
        return [self.setting(words).get(SCENARIO), *filter(os.path.isfile, words)]  # harmless if wrong

    def _load(self, words: Words) -> _Setting:
        scenario = self.sources.load(self.setting(words))
        for source in self._sources_of(words):
            self._first.setdefault(source, (words, scenario))
        if self.axes.keys() & ENDS:
            # A generated continent's sites lie elsewhere with each seed.
            self.distances[words] = None if self.sources.shape == "continental" else route_km(scenario)
        seals, seeds = with_seals(scenario, self._seal).seals or (), self._seeds
        if isinstance(seeds, range):
            seeds = range(scenario.seed, scenario.seed + len(seeds))
        return _Setting(_seedless(scenario), seals, seeds)


def _code_of(seal: Seal) -> bytes:
    """The sources count too, since their import may do something to a library that the copy does not show."""
    return seal.identity.encode() + b"".join(source.text for source in seal.sources)


def _seedless(scenario: Scenario) -> Scenario:
    """Whether its duration was written out makes no difference to a run."""
    pinned = tuple(each for each in scenario.pinned if each != PINNED_DURATION)
    return replace(scenario, seed=0, pinned=pinned, seals=msgspec.UNSET)


def run_key(digest: str, seed: int) -> str:
    return f"{digest}-{seed}"


def make_grid(
    scenarios: Scenarios,
    axes: Mapping[str, Iterable[Any]],
    seeds: int | Iterable[int] | None,
    overrides: Sequence[str],
    shape: str | None = None,
    commit: Commit | None = None,
) -> Grid:
    """`seeds` is a list, or how many to take from the scenario's own seed up. By default, five."""
    values = {key: list(each) if _is_list(each) else [each] for key, each in axes.items()}
    sources = Sources(scenarios, shape, overrides, commit)
    if SCENARIO in values and scenarios is not None:
        raise BadInput("scenarios are given twice: as arguments, and as a key to vary")
    if sources.several:
        values = {SCENARIO: list(sources.labelled)} | values
    if "seed" in values and seeds is not None:
        raise BadInput("seeds are given twice: as a count or list, and as a key to vary")
    for text in overrides if "seed" in values or not isinstance(seeds, int | Integral | None) else ():
        if key_of(text) == "seed":
            note_replaced(text, "the list of seeds")
    chosen = _seeds(values.pop("seed", 5 if seeds is None else seeds))
    words = {key: _distinct(key, each) for key, each in values.items()}
    runs = len(chosen) * prod(map(len, words.values()))
    if not 0 < runs <= MAX_RUNS:
        raise BadInput(f"the sweep has {runs:,} runs, and must have from 1 to {MAX_RUNS:,}")
    return Grid(sources, words, chosen)


def _distinct(key: str, values: Iterable[Any]) -> list[str]:
    """0.9 and 0.90 are one value. Its runs must not count twice."""
    words: dict[object, str] = {}
    for word in (as_word(value, key) for value in values):
        number = None if key in NAMING_KEYS else number_in(word)
        words.setdefault(word if number is None else number, word)
    return list(words.values())


def _is_list(values: object) -> bool:
    return isinstance(values, Iterable) and not isinstance(values, str) and not is_frame(values)


def _seeds(seeds: int | Iterable[Any]) -> Sequence[int]:
    if isinstance(seeds, int | Integral):
        return range(Number(1, MAX_RUNS, whole=True).at("seeds", int(seeds)))
    words = map(as_word, seeds)
    return list(dict.fromkeys(SEED.at("seed", int(word) if word.isdecimal() else word) for word in words))
