"""An end's half of one pair, as the ledger sees it."""

from typing import TypeAlias

from swapchain.protocol.chain.end import EndRole
from swapchain.protocol.circuit.end_half import EndHalf

PairEnd: TypeAlias = EndRole | EndHalf
