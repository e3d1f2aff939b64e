"""A test's patch of private code fails if its target is gone, and tests share code only through `rigs`."""

import ast

import pytest
from rigs import TESTS
from rigs.patches import write_patch


@pytest.mark.parametrize(
    "code",
    [
        "from swapchain import cores\ncores.renamed = 1",
        "import swapchain.cores as cores\ndef later():\n    return cores.renamed()",
        "import swapchain.cores\nswapchain.cores.usable_cores.renamed = 1",
        "from swapchain.cores import renamed",
        "import swapchain.renamed",
    ],
)
def test_a_patch_whose_target_is_gone_is_refused(tmp_path, code):
    with pytest.raises((AttributeError, ImportError), match="renamed"):
        write_patch(tmp_path, code)


def test_a_patch_is_written_and_not_run(tmp_path):
    write_patch(tmp_path, code := "from swapchain import cores\ncores.usable_cores = 1 / 0")
    assert (tmp_path / "sitecustomize.py").read_text() == code


def test_no_file_imports_from_a_test():
    for file in TESTS.rglob("*.py"):
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom):
                assert not node.module.rpartition(".")[2].startswith(("test_", "conftest")), file
