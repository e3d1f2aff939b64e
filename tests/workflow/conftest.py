import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.workflow.chromium import (
    browser,  # noqa: F401
)

import swapchain


@pytest.fixture(autouse=True)
def empty_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def command():
    """Calls the installed `swapchain`, and returns its status and all that it printed."""

    def call(*arguments, **options):
        program = Path(sys.executable).with_name("swapchain")
        done = subprocess.run(
            [program, *map(str, arguments)], capture_output=True, text=True, timeout=300, **options
        )
        return done.returncode, done.stdout + done.stderr

    return call


@pytest.fixture(scope="session")
def rough():
    """The demo, with its crash, over links that lose enough for some pairs to be void."""
    return swapchain.simulate(
        None,
        {
            "channel.loss": 0.05,
            "protocol.commit": "auto",
            "protocol.second_route": "never",
            "hardware.fade_ms": 25,
            "protocol.link_repair": False,
            "duration_ms": 2000,
        },
    )


@pytest.fixture
def copy(rough, tmp_path):
    """A copy of that run's folder, to write into or to damage."""
    return Path(shutil.copytree(rough.path, tmp_path / "run"))


@pytest.fixture
def view(browser):  # noqa: F811
    """Opens a page, and at the end fails the test if it asked for anything else or logged an error."""
    page, trouble = browser.new_page(offline=True), []
    page.set_default_timeout(1000 * HANG_TIMEOUT)
    page.on("request", lambda request: request.is_navigation_request() or trouble.append(request.url))
    page.on("console", lambda message: trouble.append(message.text))

    def go(file):
        page.goto(file.resolve().as_uri())
        return page

    yield go
    page.close()
    assert trouble == []
