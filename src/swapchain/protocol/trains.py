"""How a train's chains are named. A chain's *car* is its place in the train, and `cars` has a bit for each of some."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import ID_NODES

LONGEST_TRAIN: Final = 8
ALL_CARS: Final = (1 << LONGEST_TRAIN) - 1
_STEP: Final[i64] = ID_NODES


def chain_of(train: i64, car: i64) -> i64:
    """A train has the identity of its first chain, and the others have the stamps that follow."""
    return train + car * _STEP


def car_of(train: i64, chain: i64) -> i64:
    return (chain - train) // _STEP


def first_cars(count: i64) -> i64:
    return (i64(1) << count) - 1


def count_of(cars: i64) -> i64:
    count: i64 = 0
    while cars:
        cars, count = cars & cars - 1, count + 1
    return count
