"""`@pytest.mark.needs("spin", "gcc")` skips a test where a program is missing. With CI=true, any skip is a failure."""

import os
import resource
import shutil
import signal

import pytest
from hypothesis import HealthCheck, settings

from swapchain.cores import usable_cores

pytest.register_assert_rewrite("rigs")
pytest_plugins = ["rigs.fixtures", "rigs.costs"]

# Far more than any test writes. The cluster of a test that hangs stops here, before it has filled the disk.
LARGEST_FILE = 256 << 20

# The same examples in every run, however long they take.
settings.register_profile(
    "steady", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("steady")


def pytest_configure(config):
    config.addinivalue_line("markers", "needs(*programs): the test runs these system programs")
    if (
        signal.getsignal(signal.SIGINT) is signal.SIG_IGN
    ):  # as for a job in the background, and all that it starts
        signal.signal(signal.SIGINT, signal.default_int_handler)
    soft, hard = resource.getrlimit(resource.RLIMIT_FSIZE)
    if soft == resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_FSIZE, (LARGEST_FILE, hard))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers(config):
    """Left to itself, xdist also counts the cores that `taskset` or a quota rules out.

    There are more workers than cores, because a test of a cluster spends much of its time waiting.
    """
    return usable_cores() * 5 // 4


def pytest_runtest_setup(item):
    for marker in item.iter_markers("needs"):
        for program in marker.args:
            if shutil.which(program) is None:
                pytest.skip(f"{program} is not installed")


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI") == "true":
        report.outcome, report.longrepr = "failed", f"CI must run every test. {report.longrepr[-1]}"
    return report
