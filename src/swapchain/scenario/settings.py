"""Scenario keys set from Python, by way of the same text and the same checks as `--set`."""

import json
from collections.abc import Mapping, Sequence
from contextlib import suppress
from os import PathLike
from pathlib import Path
from typing import Any

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.scenario.cells import refuse_unnamed_direction
from swapchain.scenario.load import load_scenario, with_overrides
from swapchain.scenario.objects import file_of, is_frame, name_of
from swapchain.scenario.rules import shown
from swapchain.scenario.words import Typed, is_parameter, value_of

Where = Scenario | str | Path | None
Overrides = Mapping[str, Any] | Sequence[str]


def load(scenario: Where = None, overrides: Overrides = ()) -> Scenario:
    """Reads and checks a scenario.

    Args:
        scenario: A `Scenario`, a TOML file, a scenario's or a run's folder, or a packaged name. None is the demo.
        overrides: Keys to change, as `{"hardware.fade_ms": 30}` or `["hardware.fade_ms=30"]`.
            A table may be a data frame, and a policy, routing rule or order may be a function.
    """
    if isinstance(scenario, Scenario):
        refuse_unnamed_direction(texts := as_texts(overrides))
        return with_overrides(scenario, texts)
    if not (scenario is None or isinstance(scenario, str | PathLike)):
        raise BadInput(
            f"a scenario is a Scenario, a path or a packaged name, not a {type(scenario).__name__}; "
            'a table goes among the overrides, as in {"load.trace": frame}'
        )
    return load_scenario(scenario, as_texts(overrides))


def as_texts(overrides: Overrides) -> list[str]:
    if isinstance(overrides, Mapping):
        return [f"{key}={as_word(value, key)}" for key, value in overrides.items()]
    return [overrides] if isinstance(overrides, str) else list(overrides)


def as_word(value: object, key: str = "") -> str:
    """A value as it would be typed after `--set KEY=`. Text counts as typed, but a parameter's stays text."""
    if is_frame(value):
        return file_of(value)
    if callable(value):
        return name_of(value)
    if is_parameter(key) and not isinstance(value, Typed):
        return _parameter(key, _plain(value))
    return str(value) if isinstance(value, str | Path) else _toml(_plain(value))


def _parameter(key: str, value: object) -> str:
    """The simplest word that gives the function this very value."""
    for word in (str(value).strip(), json.dumps(str(value), ensure_ascii=False), repr(value)):
        with suppress(BadInput):
            if type(read := value_of(key, word)) is type(value) and repr(read) == repr(value):
                return word
    raise BadInput(
        f"{key}: {shown(value)} is no Python literal; to pass it, give functools.partial(function, name=value)"
    )


def _plain(value: Any) -> Any:
    """With Python's own values for NumPy's scalars, and text for paths."""
    if type(value) in (list, tuple):
        return type(value)(map(_plain, value))
    if type(value) is dict:
        return {_plain(key): _plain(each) for key, each in value.items()}
    if isinstance(value, Path):
        return str(value)
    return value.item() if getattr(value, "shape", None) == () else value


def _toml(value: object) -> str:
    if is_frame(value) or callable(value):
        return json.dumps(as_word(value), ensure_ascii=False)
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(value, ensure_ascii=False) if isinstance(value, str | bool) else str(value)
