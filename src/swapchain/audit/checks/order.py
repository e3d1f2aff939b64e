"""Checks that each end hears of the delivered pairs one after the other, with none skipped or repeated."""

import numpy as np

from swapchain.audit.checks.acts import Acts, Deliveries
from swapchain.audit.checks.ledger_set import Ledgers
from swapchain.audit.checks.ledger_state import LedgerState
from swapchain.audit.checks.request_history import RequestHistories
from swapchain.audit.groups import Numbering
from swapchain.audit.rows import Rows, firsts, stable_order
from swapchain.formats import records as r


def check_order(
    ledgers: Ledgers, told: Rows, since: Rows, states: list[LedgerState], histories: RequestHistories
) -> None:
    """Of what each ledger's ends were told from `since` up to its state's `until`. Notes in that where they then stand.

    `histories` matter only for a ledger that has lost both disks.
    """
    acts, submits = Deliveries(ledgers, told, r.DELIVER), Acts(ledgers, told, r.SUBMIT)
    until, listener = np.array([state.until for state in states]), 2 * acts.ledger + acts.end
    chosen = np.flatnonzero((since.take(acts.ledger) <= acts.time) & (acts.time < until.take(acts.ledger)))
    # Each end's acts follow a row of its own, which has the place at which it stood.
    stood = np.array([state.places for state in states], np.int64).reshape(-1, 2)
    for ledger, end in np.argwhere(ledgers.gaps).tolist():
        if any(start < since[ledger] <= stop for start, stop in ledgers.trace_states[ledger][end].gaps):
            stood[2 * ledger + end] = -1  # a machine that was lost counts its nodes' incarnations anew
    listeners = np.append(np.arange(len(stood)), listener.take(chosen))
    order = stable_order(listeners)
    listeners, rows = listeners.take(order), np.append(np.full(len(stood), -1), chosen).take(order)
    incarnations = np.append(stood[:, 0], acts.incarnation.take(chosen)).take(order)
    positions = np.append(stood[:, 1], acts.positions.take(chosen)).take(order)

    def follows(row: int, last: int) -> bool:
        return bool(incarnations[row] == incarnations[last]) and (
            positions[row] == (positions[last] + 1) % r.POSITIONS
            or _only_lost_between(histories, listeners[row] // 2, positions[last], positions[row])
        )

    # A client that asks again may hear of its pairs again, out of turn.
    repeated = ~Numbering(submits.ledger, submits.id).is_first()
    asked_again = (
        Numbering(submits.ledger[repeated], submits.id[repeated]).find(acts.ledger, acts.rows["value"]) >= 0
    )
    if asked_again.any():
        asked_again &= ~Numbering(listener, acts.id).is_first()
    in_turn, last = np.ones(len(rows), bool), 0
    for row in np.flatnonzero(np.append(asked_again, False).take(rows)).tolist():
        last = row - 1 if in_turn[row - 1] else last
        in_turn[row] = follows(row, last)
    listeners, rows, incarnations, positions = (
        each[in_turn] for each in (listeners, rows, incarnations, positions)
    )

    broken, before = np.zeros(len(acts.rows), bool), np.zeros(len(acts.rows), np.int64)
    jumps = (rows[1:] >= 0) & (incarnations[1:] == incarnations[:-1]) & (positions[1:] != positions[:-1] + 1)
    for row in np.flatnonzero(jumps).tolist():
        broken[rows[row + 1]], before[rows[row + 1]] = not follows(row + 1, row), positions[row]
    acts.check(acts.what, [("order", broken, lambda i: f"the one before was at place {before[i]}")])
    for row in np.flatnonzero(firsts(listeners[::-1])[::-1]).tolist():
        states[listeners[row] // 2].places[listeners[row] % 2] = int(incarnations[row]), int(positions[row])


def _only_lost_between(histories: RequestHistories, ledger: int, last: int, position: int) -> bool:
    """Nobody is told of a pair whose request was lost with both disks."""
    ahead = (position - last) % r.POSITIONS
    if histories.ledgers.lost_at[ledger] < 0 or not 0 < ahead < r.POSITIONS // 2:
        return False
    pairs, ledgers = histories.delivered.entries, histories.delivered.ledger
    between = (ledgers == ledger) & ((pairs["position"] - last - 1) % r.POSITIONS < ahead - 1)
    return not histories.entered.take(histories.find(ledgers[between], pairs["request"][between])).any()
