"""Compiles the modules that every message passes through, from their ordinary Python source, with mypyc.

Without a C compiler, or with SWAPCHAIN_PURE=1, the same source is interpreted.
"""

import os
from pathlib import Path

from setuptools import Extension, setup

PACKAGE = Path("src/swapchain")
HOT = [
    "hardware/*.py",
    "planning/*.py",
    "protocol/*.py",
    "storage/traces.py",
    *(f"cluster/{n}.py" for n in ("board", "chores", "clock", "courier", "disk", "loop", "saboteur", "wire")),
    *(f"cluster/{n}.py" for n in ("datagrams",)),
    *(f"engines/{name}.py" for name in ("agenda", "load", "lockstep", "simdisk", "site", "station", "traps")),
]
# msgspec builds its classes itself.
INTERPRETED = {"__init__.py", "ledger_messages.py", "mail.py", "timetable.py"}


def extensions():
    if os.environ.get("SWAPCHAIN_PURE") == "1":
        return []
    from mypyc.build import mypycify

    files = sorted(
        str(file) for pattern in HOT for file in PACKAGE.glob(pattern) if file.name not in INTERPRETED
    )
    modules = mypycify(files, opt_level="2", debug_level="0", group_name="swapchain.hot")
    modules.append(Extension("swapchain.cluster._udp", [str(PACKAGE / "cluster/_udp.c")]))
    for module in modules:
        module.optional = True
    # Hidden symbols can be inlined, and link-time optimisation builds on all cores.
    modules[0].extra_compile_args = [*modules[0].extra_compile_args, "-fvisibility=hidden", "-flto=auto"]
    modules[0].extra_link_args = ["-flto=auto"]
    return modules


setup(ext_modules=extensions())
