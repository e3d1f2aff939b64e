"""Edits of the package's source that still apply after a file is moved, a name is changed or a line is reformatted."""

import ast
import re
from dataclasses import dataclass
from keyword import iskeyword
from pathlib import Path

_NAME = re.compile(r"\b[A-Za-z_]\w*")


@dataclass(frozen=True)
class Edit:
    where: object  # the class, method or function itself, so that whatever renames it renames it here too
    snippet: str
    replacement: str

    def module(self) -> str:
        # A compiled method names its module only through its class.
        return getattr(self.where, "__objclass__", self.where).__module__

    def apply(self, source_root: Path) -> None:
        file = source_root.joinpath(*self.module().split(".")).with_suffix(".py")
        lines = file.read_text().splitlines(keepends=True)
        node = ast.parse("".join(lines))
        for name in self.where.__qualname__.split("."):
            node = next(child for child in node.body if getattr(child, "name", None) == name)
        place = slice(node.lineno - 1, node.end_lineno)
        lines[place] = [replace_once("".join(lines[place]), self.snippet, self.replacement)]
        file.write_text("".join(lines))


def replace_once(code: str, snippet: str, replacement: str) -> str:
    """A name in the snippet that the code no longer has stands for any one name, in the replacement too."""
    present = set(_NAME.findall(re.sub(r'(?s)""".*?"""|#[^\n]*', "", code)))
    pattern, groups = "", set()
    for token in re.findall(r"\s+|\w+|.", snippet):
        if token.isspace():
            pattern += re.escape(token) if "\n" in token or len(token) > 1 else r"\s+"
        elif not token.isidentifier():
            pattern += re.escape(token)
        elif token in present or iskeyword(token):
            pattern += rf"\b{token}\b"
        else:
            pattern += rf"(?P={token})\b" if token in groups else rf"\b(?P<{token}>[A-Za-z_]\w*)\b"
            groups.add(token)
    found = list(re.finditer(pattern, code))
    assert len(found) == 1, f"{snippet!r} fits {len(found)} places; write the edit in its new form:\n{code}"
    renamed = found[0].groupdict()
    new = _NAME.sub(lambda name: renamed.get(name[0], name[0]), replacement)
    return code[: found[0].start()] + new + code[found[0].end() :]
