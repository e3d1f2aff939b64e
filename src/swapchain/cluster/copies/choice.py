"""An heir's rules: when it has heard enough of the fenced copies, and which tip it goes on from."""

from collections.abc import Collection, Iterable, Mapping

from swapchain.cluster.copies.messages import Tip
from swapchain.cluster.map import Review
from swapchain.storage.store import NumberedWrite

Answers = Mapping[int, Mapping[int, Tip]]  # by rank, and then by node


def best_of(tips: Iterable[Tip]) -> dict[int, Tip]:
    """A machine's answer, of the tips in all its folders."""
    return {tip.write.site: tip for tip in sorted(tips, key=lambda tip: (not tip.partial, age(tip)))}


def listed_tips(answers: Answers, listed: Collection[int], node: int) -> dict[int, Tip]:
    """A partial file is no copy."""
    return {rank: tip for rank in listed if (tip := answers.get(rank, {}).get(node)) and not tip.partial}


def is_enough(answers: Answers, listed: Collection[int], node: int) -> bool:
    """Every listed machine had all that was confirmed, but one of them may have come back with an old folder.

    A folder without a stamp may never have been whole, and lacks the mark.
    """
    tips = [tip for tip in listed_tips(answers, listed, node).values() if tip.stamp.epoch]
    two = len(tips) > 1 and not all(tip.put_back for tip in tips)
    return two or any(tip.vouched for tip in tips) or answers.keys() >= set(listed)


def is_certain(tip: Tip, review: Review) -> bool:
    """A holder vouches for as long as its host lives, and it may have been cut off or frozen meanwhile.

    The list would show that, unless the council has since forgotten the epochs that went on without the holder.
    """
    return tip.vouched and tip.stamp.epoch > review.last_epoch


def witnesses(tips: Mapping[int, Tip], last: NumberedWrite, served: int) -> dict[int, Tip]:
    """Those that speak for it that nothing was confirmed after the `last` write, since nothing shows them to be old."""
    level, spent = (last[1:3], last.before), range(1, served)  # a copy whose stamp is lost has epoch 0
    return {
        r: t for r, t in tips.items() if t.write[1:3] in level and not (t.stamp.epoch in spent or t.put_back)
    }


def age(tip: Tip) -> tuple[int, int, int]:
    """Higher for a later one. After a rollback a write has a lower number, but a later time."""
    return tip.stamp.epoch, tip.write.time, tip.write.number


def latest_first(answers: Answers, node: int) -> list[Tip]:
    """A partial file is of use only if it still goes further than every other."""
    tips = [tips[node] for tips in answers.values() if node in tips]
    furthest = max((tip.write.time for tip in tips if not tip.partial), default=-1)
    return sorted((t for t in tips if not t.partial or t.write.time > furthest), key=age, reverse=True)


def mark_of(answers: Answers) -> int:
    return max((tip.stamp.mark for tips in answers.values() for tip in tips.values()), default=0)
