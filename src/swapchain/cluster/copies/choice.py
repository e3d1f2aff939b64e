"""An heir's rules: when it has heard enough of the fenced copies, and which tip it goes on from."""

from collections.abc import Collection, Mapping

from swapchain.cluster.copies.messages import Tip

Answers = Mapping[int, Mapping[int, Tip]]  # by rank, and then by node


def is_enough(answers: Answers, listed: Collection[int], node: int) -> bool:
    """Every listed machine had all that was confirmed, but one of them may have come back with an old folder."""
    tips = [answers[rank][node] for rank in listed if node in answers.get(rank, ())]
    return len(tips) > 1 or any(tip.vouched for tip in tips) or answers.keys() >= set(listed)


def age(tip: Tip) -> tuple[int, int, int]:
    """Higher for a later one. After a rollback a write has a lower number, but a later time."""
    return tip.stamp.epoch, tip.write.time, tip.write.number


def latest_first(answers: Answers, node: int) -> list[Tip]:
    return sorted((tips[node] for tips in answers.values() if node in tips), key=age, reverse=True)


def mark_of(answers: Answers) -> int:
    return max((tip.stamp.mark for tips in answers.values() for tip in tips.values()), default=0)
