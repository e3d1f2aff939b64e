"""Runs the code blocks of one Markdown page, in order, in the current folder: `python pages.py PAGE`.

A comment on the line above a block changes what is done with it:

    <!-- test: parse, because it needs 32 cores -->    check it against the real command line, but do not run it
    <!-- test: add --set duration_ms=200 -->           append this to each swapchain command, to make it small
    <!-- test: before swapchain sim -->                first run this, which the page takes for granted
    <!-- test: exit 2 -->                              the block ends with this status
    <!-- test: file orders.py -->                      the block, in any language, is the text of this file

A block that installs or tests the project itself, or reaches other machines, is always treated as `parse`.
"""

import ast
import re
import shlex
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import typer

from swapchain.cli.main import app
from swapchain.scenario.source import Source, is_of_a_part
from swapchain.sweep.sources import Sources

ROOT = Path(__file__).parents[3]
SHELLS = ("sh", "bash", "shell", "console")
MARKERS = ("parse", "add", "before", "exit", "file")
BLOCK = re.compile(r"((?:^ *<!-- test: .* -->\n)*)^( *)```(\w*)\n((?s:.*?))^\2```$", re.MULTILINE)
SETS_UP = re.compile(
    r"(\S*/)?(pip|uv|git|pytest|ruff|mypy)\b|python3? -m (venv|pip)|\./(test|demo)|\S*\.ci/|\S+ \S*/activate"
)
ELSEWHERE = re.compile(r"--hosts\b|\b(ssh|scp|rsync|srun|sbatch|mpirun|mpiexec) ")
IN_REPOSITORY = re.compile(
    r"(?<![\w/.-])(?:\./(?:test|demo)\b|(?:benchmarks|examples|models|tests|\.ci)/[\w/.*-]+)"
)


@dataclass
class Block:
    place: str
    language: str
    text: str
    markers: dict[str, str]

    @property
    def commands(self):
        """Shell lines, each with its continuations. In a `console` block they follow `$ `."""
        lines = (
            self.text.replace("\\\n", " ").replace("/path/to/swapchain", shlex.quote(str(ROOT))).splitlines()
        )
        return [line[2:] for line in lines if line.startswith("$ ")] if self.language == "console" else lines


def blocks(page):
    text = page.read_text()
    for found in BLOCK.finditer(text):
        place = f"{page.name}:{text.count(chr(10), 0, found.start(4)) + 1}"
        markers = dict(re.findall(r"<!-- test: (\w+),? ?(.*?) -->", found[1]))
        assert set(markers) <= set(MARKERS), f"{place}: a marker is not one of {MARKERS}"
        if found[3] in (*SHELLS, "python") or "file" in markers:
            yield Block(place, found[3], re.sub(f"(?m)^{found[2]}", "", found[4]), markers)


def find_command(words):
    """The command that the first words name, and the words that are left."""
    command = typer.main.get_command(app)
    while hasattr(command, "commands") and words and not words[0].startswith("-"):
        assert words[0] in command.commands, f"swapchain has no command {words[0]!r}"
        command, words = command.commands[words[0]], words[1:]
    return command, words


def parse_shell(lines):
    subprocess.run(["bash", "-n"], input="\n".join(lines), text=True, check=True)
    for line in lines:
        for path in IN_REPOSITORY.findall(line):
            assert any(ROOT.glob(path.rstrip("/"))), f"there is no {path}"
        for call in re.findall(r"(?:^|[;&|(]|=\S*)\s*(?:\S*bin/)?swapchain (.*)", line):
            lexer = shlex.shlex(call, posix=True, punctuation_chars=True)
            lexer.whitespace_split = True
            words = list(lexer)
            stop = next((at for at, word in enumerate(words) if word and word[0] in ";&|<>)"), None)
            command, words = find_command(words[:stop])
            if not {"-h", "--help", "--version"} & set(words):
                given = command.make_context("swapchain", words).params
                overrides = given.get("overrides") or ()
                if command.name == "sweep":
                    _, overrides = Sources(None, given["generate"], overrides).split({})
                for override in overrides:
                    if not (re.match(r"fault[.\[]", override) or is_of_a_part(override)):
                        Source("", {}).override(override)


def parse_python(block):
    imports = [node for node in ast.parse(block.text).body if isinstance(node, ast.Import | ast.ImportFrom)]
    exec(compile(ast.Module(imports, []), block.place, "exec"), {})


def run_shell(lines, status=0):
    ended = subprocess.run(["bash", "-e", "-o", "pipefail", "-c", "\n".join(lines)], stdin=subprocess.DEVNULL)
    assert ended.returncode == status, f"it ended with status {ended.returncode}, not {status}"


def run_block(block, names):
    markers = block.markers
    if "before" in markers:
        run_shell([markers["before"]])
    if "file" in markers:
        Path(markers["file"]).parent.mkdir(parents=True, exist_ok=True)
        Path(markers["file"]).write_text(block.text)
    elif block.language == "python" and "parse" in markers:
        parse_python(block)
    elif block.language == "python":
        exec(compile(block.text, block.place, "exec"), names)
    else:
        lines = block.commands
        parse_shell(lines)
        if "parse" not in markers and not any(
            SETS_UP.match(line) or ELSEWHERE.search(line) for line in lines
        ):
            small = f'swapchain() {{ command swapchain "$@" {markers.get("add", "")}; }}'
            run_shell([small, *lines] if "add" in markers else lines, int(markers.get("exit", 0)))


if __name__ == "__main__":
    sys.path.insert(0, str(Path.cwd()))
    page_names = {"__name__": "__main__"}
    for each in blocks(Path(sys.argv[1])):
        print(f"==== {each.place}\n{each.text}", flush=True)
        run_block(each, page_names)
