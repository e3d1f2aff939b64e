"""The pipes between the districts of a simulation."""

import os
from contextlib import closing
from random import Random

import pytest
from rigs.faults.rig import line, network

from swapchain.planning.network import Network
from swapchain.sim.pipes import Pipes


@pytest.fixture
def pipes():
    with closing(Pipes(Network(network(line(1))), [0, 1, 1])) as pipes:
        yield pipes


def test_a_batch_that_is_longer_than_its_pipe_comes_only_once_it_is_whole(pipes):
    writer, reader = pipes.end(0, 1), pipes.end(0, 1)
    batch, at, taken = Random(1).randbytes(200_000), 0, []
    assert writer.put(b"earlier.", 0) == 8
    while at < len(batch):
        at = writer.put(batch, at)
        assert writer.put(batch, at) == at and reader.has_news()
        taken.append(reader.take())
    assert len(taken) > 1 and taken == [b""] * (len(taken) - 1) + [b"earlier." + batch]
    assert not reader.has_news() and not pipes.end(1, 0).has_news()


def test_batches_come_whole_and_in_order_from_another_process(pipes):
    draw = Random(2)
    batches = [draw.randbytes(8 * draw.choice([1, 9, 40, 700, 5000])) for _ in range(500)]
    if not (writer := os.fork()):
        try:
            pipe = pipes.end(1, 0)
            for batch in batches:
                at = 0
                while (at := pipe.put(batch, at)) < len(batch):
                    os.sched_yield()
        finally:
            os._exit(0)
    pipe, due = pipes.end(1, 0), batches[::-1]
    try:
        while due:
            os.sched_yield()
            taken = pipe.take()
            while taken:
                assert taken.startswith(due[-1])
                taken = taken[len(due.pop()) :]
    finally:
        os.kill(writer, 9)
        os.waitpid(writer, 0)
