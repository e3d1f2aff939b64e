"""A team's client may run on a machine that is not Linux."""

import ast
from pathlib import Path

import swapchain


def test_the_client_names_no_way_to_wait_that_only_linux_has():
    package = Path(swapchain.__file__).parent
    files = [*package.glob("client/*.py"), package / "client_protocol/poller.py"]
    nodes = [node for file in files for node in ast.walk(ast.parse(file.read_text()))]
    assert len(files) > 5 and not {getattr(node, "attr", "") for node in nodes} & {"epoll", "eventfd"}
