"""A disk that cannot say whether a file is there must not read as one that has none."""

import ast
import errno
import os
from pathlib import Path

import pytest

import swapchain
from swapchain.files import presence
from swapchain.formats.folder import RunFolder

SOURCE = Path(__file__).parent.parent / "src/swapchain"
SWALLOWING = {
    "exists", "is_file", "is_dir", "is_symlink", "is_socket", "lexists", "isfile", "isdir", "islink",
    "glob", "iglob", "rglob",
}  # fmt: skip


def swallowing_lines(source):
    """A `RunFolder`, which is always called `folder`, has a `glob` of its own."""
    lines = {
        node.end_lineno
        for node in ast.walk(ast.parse(source))
        if isinstance(node, ast.Attribute | ast.Name)
        and (getattr(node, "attr", "") in SWALLOWING or ast.unparse(node) in ("glob", "iglob", "os.walk"))
        and not ast.unparse(node).endswith(("folder.glob", "self.glob"))
    }
    return sorted(n for n in lines if not source.splitlines()[n - 1].endswith("# harmless if wrong"))


def test_the_source_asks_for_files_only_through_presence():
    files = {str(file.relative_to(SOURCE)): file for file in SOURCE.rglob("*.py")}
    found = {name: swallowing_lines(f.read_text()) for name, f in files.items()}
    assert len(found) > 100
    assert {name: lines for name, lines in found.items() if lines} == {}


def test_that_check_sees_each_way_to_ask():
    ways = "a.exists()", "filter(Path.is_dir, a)", "os.path.isfile(a)", "(a / b).glob('*')", "glob('*')"
    assert swallowing_lines("\n".join(ways)) == [1, 2, 3, 4, 5]
    assert swallowing_lines("exists(a)\nfolder.glob('*')\na.exists()  # harmless if wrong") == []


@pytest.fixture
def tree(tmp_path):
    for name in ("a/1/x.db", "a/1/y/z", "a/22/.hidden", "a/x.db", "b[0]/run.json", "top"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "a/up").symlink_to(tmp_path)
    return tmp_path


@pytest.mark.parametrize(
    "pattern",
    ["*", "*/", "*/*", "**/*", "**/*.db", "a/[0-9]*/", "a/[0-9]*/**/*", "*/run.json", "top/*", "no/*"],
)
def test_matching_finds_what_glob_does(tree, pattern):
    assert presence.matching(tree, pattern) == sorted(tree.glob(pattern))


@pytest.mark.parametrize("name", ["a", "top", "top/below", "no", "a/up", "dangling", "loop", "nul\0"])
@pytest.mark.parametrize("question", ["exists", "is_file", "is_dir", "is_symlink"])
def test_a_sound_disk_gets_the_usual_answers(tree, question, name):
    (tree / "dangling").symlink_to("no")
    (tree / "loop").symlink_to("loop")
    assert getattr(presence, question)(tree / name) is getattr(tree / name, question)()


def fail_at(monkeypatch, name, number):
    def failing(real):
        def call(path, *rest, **options):
            if name in str(path):
                raise OSError(number, os.strerror(number), str(path))
            return real(path, *rest, **options)

        return call

    for function in ("stat", "listdir", "scandir"):
        monkeypatch.setattr(os, function, failing(getattr(os, function)))


@pytest.mark.parametrize("number", [errno.EIO, errno.EACCES])
def test_a_run_on_a_failing_disk_does_not_read_as_one_without_traces_or_an_end(tmp_path, monkeypatch, number):
    swapchain.simulate("line8", out=tmp_path / "run")
    folder = RunFolder(tmp_path / "run")
    assert folder.has_ended() and folder.glob("traces/*.trace")
    with monkeypatch.context() as patch:
        fail_at(patch, str(folder.path), number)
        for question in (folder.has_ended, lambda: folder.glob("traces/*.trace")):
            with pytest.raises(OSError, match=os.strerror(number)):
                question()


def test_traces_that_may_not_be_listed_are_not_taken_for_none(tmp_path, monkeypatch):
    def forbidden(path):
        raise PermissionError(errno.EACCES, "forbidden", str(path))

    (tmp_path / "traces").mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(os, "listdir", forbidden)
        patch.setattr(os, "scandir", forbidden)
        with pytest.raises(PermissionError):
            RunFolder(tmp_path).glob("traces/*.trace")
        assert presence.matching(tmp_path, "**/*", skip_forbidden=True) == []
