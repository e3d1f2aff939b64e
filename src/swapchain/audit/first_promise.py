"""Whoever asks for `leased` pairs gives up the first promise, and every verdict says so in these words."""

from collections.abc import Mapping
from typing import Any


def was_given_up(counts: Mapping[str, Any]) -> bool:
    """Whether a `leased` pair was delivered or used. Every release's summary has these counts."""
    return bool(counts.get("pairs_leased") or counts.get("uses_before_result"))


def price_text(uses_without_result: int | None, lacking: str = "") -> str:
    """`lacking` names the traces that are missing. The count needs both ends' records, so it is then no bound."""
    if lacking:
        return "it is unknown how many pairs were used whose result missed the other end"
    if uses_without_result is None:
        return "an earlier swapchain did not count the uses whose result missed the other end"
    uses = "1 pair was" if uses_without_result == 1 else f"{uses_without_result:,} pairs were"
    return f"{uses} used whose result missed the other end"


def given_up_text(uses_without_result: int | None) -> str:
    return (
        f"four promises held; the first was given up for leased pairs, and {price_text(uses_without_result)}"
    )
