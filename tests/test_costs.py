"""The order in which tests start, and the budget of processes that admits them."""

import multiprocessing
from itertools import accumulate

import pytest
from rigs.costs import admitted, longest_first


@pytest.mark.parametrize("workers", [1, 3, 7, 40])
def test_each_worker_begins_with_one_of_the_longest_tests(workers):
    seconds = [0, 50, 1, 2, 30, 0, 90, 3, 11, 4, 70, 5, 20, 6, 60, 7, 8, 9, 0, 1]
    order = longest_first(list(range(len(seconds))), workers, seconds.__getitem__)
    assert sorted(order) == list(range(len(seconds)))
    starts, left = set(), len(order)
    for remaining in range(workers, 0, -1):  # as xdist divides them
        starts.add(len(order) - left)
        left -= left // remaining
    assert set(sorted(seconds)[-min(workers, 7) :]) <= {seconds[order[start]] for start in starts}


def test_the_admitted_tests_never_exceed_the_budget_and_all_get_their_turn(tmp_path):
    def work(processes):
        for _ in range(5):
            with admitted(tmp_path / "lock", processes, 10), (tmp_path / "log").open("ab", 0) as log:
                log.write(b"%d\n" % min(processes, 10))
                sum(range(100_000))
                log.write(b"%d\n" % -min(processes, 10))

    fork = multiprocessing.get_context("fork")
    workers = [fork.Process(target=work, args=[processes]) for processes in (3, 4, 6, 7, 25)]
    for step in (fork.Process.start, fork.Process.join):
        list(map(step, workers))
    changes = list(map(int, (tmp_path / "log").read_text().split()))
    assert (len(changes), max(accumulate(changes))) == (50, 10)
