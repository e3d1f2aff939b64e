"""The plain messages for a machine's limits."""

import resource

import pytest

from swapchain.failures import explain


@pytest.mark.parametrize("limit", [1 << 30, resource.RLIM_INFINITY])
def test_a_thread_that_cannot_start_names_a_limit_on_address_space(monkeypatch, limit):
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (limit, limit))
    message = explain(RuntimeError("can't start new thread"))
    assert ("`ulimit -v` is 1048576" in message) == (limit > 0)
