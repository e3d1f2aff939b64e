"""Which machines to do without, when some reach the leader but not each other."""

from collections import Counter
from collections.abc import Container, Iterable, Mapping


def left_out(misses: Mapping[int, Iterable[int]], working: Container[int]) -> set[int]:
    """The rest all reach each other. Of two that do not, one without work is left out, or else the more missed."""
    left = dict(misses)
    while cuts := [(rank, other) for rank, others in left.items() for other in others if other in left]:
        involved, missed = Counter(rank for cut in cuts for rank in cut), Counter(other for _, other in cuts)
        del left[max(involved, key=lambda r: (r not in working, involved[r], missed[r], r))]
    return misses.keys() - left.keys()
