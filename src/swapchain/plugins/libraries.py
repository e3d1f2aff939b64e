"""Which modules are the user's own, and so are copied, and which are libraries, which count by name and version."""

import json
import re
import site
import sys
import sysconfig
from functools import cache
from hashlib import sha256
from pathlib import Path
from typing import Any, Final
from urllib.parse import unquote

import swapchain

_INSTALLED: Final = (*site.getsitepackages(), site.getusersitepackages())
_OF_THE_INSTALLER: Final = re.compile(r"^\.\./|^bin/|\.pyc,|\.dist-info/")  # in a package's list of files
_SHIPPED: Final = sysconfig.get_path("stdlib"), sysconfig.get_path("platstdlib")


def is_own(name: str) -> bool:
    """Of a loaded module. A compiled one cannot be copied, and so is a library wherever it is."""
    if name == "__main__":
        return True
    place = _place_of(name)
    return place is not None and place.suffix != ".so" and is_own_file(place)


def is_own_file(path: Path) -> bool:
    if any(path.is_relative_to(package) for package in swapchain.__path__):  # wherever it was installed from
        return False
    if (entry := _entry_of(path)) and (versions := _distributed(entry.parent)).get(entry.name) is not None:
        return not versions[entry.name]
    return not any(map(path.is_relative_to, (*_INSTALLED, *_SHIPPED)))


def is_importable(function: Any) -> bool:
    found: Any = sys.modules.get(module := getattr(function, "__module__", ""))
    for name in getattr(function, "__qualname__", "").split("."):
        found = getattr(found, name, None)
    return module != "__main__" and found is function


def version_of(name: str) -> str:
    """Of a loaded library. Empty for Python's own modules and swapchain's."""
    place = _place_of(name)
    if place is None or name.partition(".")[0] in (*sys.stdlib_module_names, "swapchain"):
        return ""
    if (entry := _entry_of(place)) and (version := _distributed(entry.parent).get(entry.name)):
        return version
    return f"a file of {place.stat().st_size} bytes from {place.stat().st_mtime:.0f}"


def _place_of(name: str) -> Path | None:
    """Its file, or the folder of a package that has none."""
    names = getattr(sys.modules.get(name), "__dict__", {})
    place = names.get("__file__") or next(iter(names.get("__path__", ())), None)
    return Path(place).absolute() if place else None


def _entry_of(path: Path) -> Path | None:
    """The file or folder that has it, directly within the nearest folder of `sys.path`."""
    roots = {Path(folder).absolute() for folder in sys.path}
    return next((each for each in (path, *path.parents) if each.parent in roots), None)


@cache
def _distributed(root: Path) -> dict[str, str]:
    """The version of each file or folder that was installed here. Empty if that came from the user's folder."""
    from importlib.metadata import distributions  # which is slow to import

    found: dict[str, str] = {}
    for each in distributions(path=[str(root)]):
        origin = json.loads(each.read_text("direct_url.json") or "{}")
        source = Path(unquote(origin.get("url", "")).removeprefix("file://"))
        is_local = "dir_info" in origin and source.exists()  # harmless if wrong
        files = (each.read_text("RECORD") or "").split()
        version = each.version
        if origin:  # from a repository or a file, whose code changes under one version
            code = sorted(line for line in files if not _OF_THE_INSTALLER.search(line))
            version += f" ({sha256(repr(code).encode()).hexdigest()[:8]})"
        entries = {line.partition(",")[0].partition("/")[0] for line in files}
        found |= dict.fromkeys(entries, "" if is_local else version)
    return found
