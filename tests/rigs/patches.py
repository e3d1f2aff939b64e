"""Patches of the package's private code, for processes that a test starts.

Python prints an error in `sitecustomize` and carries on, and it accepts an assignment to a name that no longer exists.
Either would leave a test passing without its patch. So a patch is checked in the test's own process first.
"""

import ast
from pathlib import Path

from rigs.gateway import from_source


def write_patch(folder: Path, code: str) -> None:
    """Every Python with `folder` on its path runs `code` first."""
    check_targets(code)
    if from_source.is_named_in(code):
        code = f"{Path(from_source.__file__).read_text()}\nprefer_source()\n{code}"
    (folder / "sitecustomize.py").write_text(code)


def check_targets(code: str) -> None:
    """Raises an error unless every name of the package that `code` imports, reads or replaces exists."""
    nodes, imported = list(ast.walk(ast.parse(code))), {}
    for node in filter(_imports_the_package, nodes):
        exec(ast.unparse(node), {}, imported)
    for node in nodes:
        if isinstance(node, ast.Attribute) and _first_name(node) in imported:
            eval(ast.unparse(node), {}, imported)


def _imports_the_package(node):
    if isinstance(node, ast.ImportFrom):
        return node.module.startswith("swapchain")
    return isinstance(node, ast.Import) and any(each.name.startswith("swapchain") for each in node.names)


def _first_name(node):
    """The `a` of `a.b.c`, or None if the expression is no plain chain of names."""
    while isinstance(node, ast.Attribute):
        node = node.value
    return getattr(node, "id", None)
