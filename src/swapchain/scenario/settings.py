"""Scenario keys set from Python, by way of the same text and the same checks as `--set`."""

import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from swapchain.formats.scenario_model import Scenario
from swapchain.scenario.load import load_scenario, with_overrides

Where = Scenario | str | Path | None
Overrides = Mapping[str, Any] | Sequence[str]


def load(scenario: Where = None, overrides: Overrides = ()) -> Scenario:
    """Reads and checks a scenario.

    Args:
        scenario: A `Scenario`, a TOML file, a scenario's or a run's folder, or a packaged name. None is the demo.
        overrides: Keys to change, as `{"hardware.fade_ms": 30}` or `["hardware.fade_ms=30"]`.
    """
    if isinstance(scenario, Scenario):
        return with_overrides(scenario, as_texts(overrides))
    return load_scenario(scenario, as_texts(overrides))


def as_texts(overrides: Overrides) -> list[str]:
    if isinstance(overrides, Mapping):
        return [f"{key}={as_word(value)}" for key, value in overrides.items()]
    return [overrides] if isinstance(overrides, str) else list(overrides)


def as_word(value: object) -> str:
    """A value as it would be typed after `--set KEY=`. Text is taken to be typed already."""
    return str(value) if isinstance(value, str | Path) else _toml(value)


def _toml(value: object) -> str:
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(value, ensure_ascii=False) if isinstance(value, str | bool) else str(value)
