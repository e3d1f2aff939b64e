"""Fetches the memory that a node's turn is likely to read, all at once, as the turn begins.

Between two turns of a node, dozens of others run on its core, so each object that it reads is a cache miss. Misses
that are asked for together overlap. The node finds out by itself which ones to ask for, with a *survey* now and then:
at the end of some turns it times a read of each cache line among its objects. A quick line was used in that turn.

No result depends on this. These functions do nothing, and compiled code calls those of _prefetch.h in their place.
"""


def begin_turn() -> None:
    """Start to fetch the lines that the last survey found, unless another is under way."""


def end_turn() -> None:
    """Go on with the survey, if one is due."""
