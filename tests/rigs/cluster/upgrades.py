"""A package of its own for each host, so that a test can upgrade them one by one."""

import shutil

import swapchain


def install(path):
    """Returns the package, and the environment in which a process finds it and has its own temporary files."""
    package = path / "site" / "swapchain"
    shutil.copytree(swapchain.__path__[0], package, ignore=shutil.ignore_patterns("*.pyc.*"))
    (path / "tmp").mkdir()
    return package, {"PYTHONPATH": str(package.parent), "TMPDIR": str(path / "tmp")}


def set_version(package, version):
    with (package / "__init__.py").open("a") as file:
        file.write(f"__version__ = {version!r}\n")
