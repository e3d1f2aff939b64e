"""A scenario as it is written: keys and tables, with names for nodes and with defaults left open."""

import os
import re
import tomllib
import unicodedata
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from swapchain.errors import BadInput
from swapchain.files.presence import exists
from swapchain.formats.scenario_model import NO_MODEL
from swapchain.formats.seal import Seal
from swapchain.plugins.names import FunctionName
from swapchain.scenario.cells import ROWS, cells_of, with_cells
from swapchain.scenario.rules import NodeName, shown, suggest
from swapchain.scenario.schema import LAYOUTS, NEEDED_TABLES, RULES, flatten
from swapchain.scenario.tables import Table, read_table, read_text
from swapchain.scenario.words import is_parameter, value_of

FILE_KEYS = {f"{layout.section}.{name}": name for name, layout in LAYOUTS.items()}
_OF_A_FAULT = re.compile(r"\s*fault(?:\.(\d{1,9})|\[(\d{1,9})\])\.(\w+)")

Place = tuple[str, int, str]  # a key or a table, and within it any row and any name


@dataclass
class Source:
    label: str  # what messages call it
    keys: dict[str, Any]  # dotted keys, each checked by itself
    tables: dict[str, Table] = field(default_factory=dict)  # those that no key names a file for
    folder: Path = Path()  # what file names are relative to
    seals: tuple[Seal, ...] = ()  # the copies of own functions that it keeps

    @classmethod
    def read(cls, path: Path) -> "Source":
        text = read_text(path)
        try:
            document = tomllib.loads(text)
        except (ValueError, RecursionError) as error:
            raise BadInput(
                f"{path}: is not a scenario in TOML: {error}{_odd_character(text, str(error))}"
            ) from None
        name = Path(os.path.abspath(path)).parent.name if path.name == "scenario.toml" else path.stem
        keys = flatten(str(path), document)
        return cls(str(path), keys | {"name": keys.get("name") or name}, folder=path.parent)

    def table(self, name: str) -> Table:
        layout = LAYOUTS[name]
        key = f"{layout.section}.{name}"
        if self.keys.get(key):
            return read_table(self._file(key), layout)
        if key not in self.keys and name in self.tables:
            return self.tables[name]
        if name in NEEDED_TABLES:
            raise BadInput(f'{self.label}: {key}: is missing; under [network], add {name} = "{layout.file}"')
        return Table(self.label, layout, {}, [])

    def _file(self, key: str) -> Path:
        path = self.folder / str(self.keys[key])
        if not exists(path):
            beside = sorted(file.name for file in path.parent.glob("*.csv"))  # harmless if wrong
            raise BadInput(f"{self.label}: {key}: there is no file {path}{suggest(path.name, beside)}")
        return path

    def override(self, text: str) -> dict[Place, object]:
        """Applies one `--set key=value`, and returns what that has written."""
        key, equals, word = (part.strip() for part in text.partition("="))
        if not key or not equals:
            raise BadInput(f"--set {shown(text)}: must be key=value, such as hardware.fade_ms=30")
        value = value_of(key, word)
        if one := _OF_A_FAULT.fullmatch(key):
            return self._override_fault(key, int(one[1] or one[2]), one[3], value)
        if is_parameter(key):
            return self._override_parameter(key, value)
        if key.partition(".")[0] in ROWS and "." in key:
            return self._override_cells(key, value)
        flat = flatten("--set", {key: value})
        for dotted, checked in flat.items():
            self.keys[dotted] = self._locate(dotted, checked) if dotted in FILE_KEYS and checked else checked
        return {(dotted, 0, ""): self.keys[dotted] for dotted in flat}

    def _override_fault(self, key: str, number: int, inner: str, value: object) -> dict[Place, object]:
        faults = self.keys.get("fault", [])
        if number >= len(faults):
            raise BadInput(f"--set: {key}: the scenario has {len(faults)} faults, numbered from 0")
        faults[number][inner] = value
        return {("fault", number, inner): value}

    def _override_cells(self, key: str, value: object) -> dict[Place, object]:
        name, names = ROWS[key.partition(".")[0]].table, NodeName(self.table("nodes").values("name"))
        cells = cells_of(table := self.table(name), names, key, value)
        self.tables[name] = with_cells(table, cells)
        self.keys.pop(f"{LAYOUTS[name].section}.{name}", None)
        return {(name, row, column): cell for (row, column), cell in cells.items()}

    def _override_parameter(self, key: str, value: object) -> dict[Place, object]:
        section, function, parameter = key.split(".", 2)
        owner = f"{section}.{function}"
        if owner == "hardware.link_model":
            if self.keys.get(owner, "") in ("", NO_MODEL):
                raise BadInput(f'--set: {key}: there is no model yet; set {owner}, such as to "single_click"')
        elif ":" not in self.keys.get(owner, ""):
            raise BadInput(
                f'--set: {key}: only a function of your own has parameters; set {owner} to "module:function"'
            )
        name = FunctionName.parse(self.keys[owner], built_in=True)
        name = name._replace(parameters={**name.parameters, parameter: value})
        self.keys[owner] = RULES[owner].at(f"--set: {key}", str(name))
        return {(owner, 0, parameter): value}

    def _locate(self, key: str, name: str) -> str:
        """A file named on the command line may be beside the scenario, or where the user stands."""
        found = {path.resolve() for path in (self.folder / name, Path(name)) if exists(path)}
        if len(found) > 1:
            raise BadInput(f"--set: {key}: could be {' or '.join(sorted(map(str, found)))}; give a full path")
        return str(found.pop()) if found else name


def is_of_a_part(key: str) -> bool:
    """Whether it names a cell of a table, a parameter of a function, or a key of one fault."""
    return is_parameter(key) or bool(re.match(rf"\s*({'|'.join(ROWS)})\.", key) or _OF_A_FAULT.match(key))


def _odd_character(text: str, error: str) -> str:
    """Names the character that the parser stopped at, if it only looks like a space, a quote or a minus."""
    if place := re.search(r"at line (\d+), column (\d+)", error):
        letter = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1]
        if not letter.isascii() and not letter.isalnum():
            return f"; there stands a {unicodedata.name(letter, repr(letter)).lower()}, so type it again"
    return ""
