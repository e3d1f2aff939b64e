"""A test that has `monkeypatch` gets the modules of `from_source` in a form that can be patched, if need be."""

import sys
from functools import cache
from importlib import import_module
from pkgutil import iter_modules
from types import ModuleType

import pytest
from rigs.gateway.from_source import GATEWAY, INBOX, SourceFinder, is_named_in


@cache
def _interpreted():
    """A second copy of each module, by name."""
    names = [INBOX, *(f"{GATEWAY}.{each.name}" for each in iter_modules(import_module(GATEWAY).__path__))]
    for name in names:
        import_module(name)
    with pytest.MonkeyPatch.context() as patch:
        for name in names:
            patch.delattr(name)
            patch.delitem(sys.modules, name)
        patch.setattr(sys, "meta_path", [SourceFinder, *sys.meta_path])
        return {name: import_module(name) for name in names}


@pytest.fixture(autouse=True)
def patchable_if_needed(request):
    """Every name of such a module, or of one of its classes, then stands for the copy's."""
    fixtures = request.fixturenames
    if "monkeypatch" not in fixtures or not ("make_lab" in fixtures or is_named_in(request.path.read_text())):
        return
    monkeypatch, copies = request.getfixturevalue("monkeypatch"), _interpreted()
    users = [name for name in sys.modules if name.startswith(("swapchain", "rigs.")) and name not in copies]
    for user in [*map(sys.modules.get, users), request.module]:
        for name, value in list(vars(user).items()):
            if isinstance(value, ModuleType) and value.__name__ in copies:
                monkeypatch.setattr(user, name, copies[value.__name__])
            elif isinstance(value, type) and value.__module__ in copies:
                monkeypatch.setattr(user, name, getattr(copies[value.__module__], value.__name__))
    for name, module in copies.items():
        monkeypatch.setitem(sys.modules, name, module)
