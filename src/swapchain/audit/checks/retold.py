"""Checks what a site is told of outside clients' requests that an earlier round has let go.

A restarted site is told of them again as it rebuilds its gateway's index, and a client may cancel one at any time. So
a round shelves their entries, and a later one fetches those that are named again.
"""

from collections.abc import Iterator
from typing import Final

import numpy as np

from swapchain.audit.checks.ledger_set import LedgerRows, Ledgers
from swapchain.audit.checks.notifications import Notifications
from swapchain.audit.checks.request_history import RequestHistories, requests_named
from swapchain.audit.groups import Numbering
from swapchain.audit.rows import END, ENTRY, MISS, Rows, join, one_of, pick
from swapchain.formats import records as r

MAY_BE_RETOLD: Final = one_of(r.ACCEPT, r.DELIVER, r.VOID, r.OUTCOME, r.CANCEL)


def entries_to_shelve(ledgers: Ledgers, entries: Rows, requests: Rows) -> Rows:
    """Those of these `Request` entries' requests. All of a ledger's get one `node`, and so go to one machine."""
    wanted = Numbering(ledgers.of(requests, "peer")[0], requests["request"])
    ledger = ledgers.of(entries, "peer")[0]
    chosen = wanted.find(ledger, entries["request"]) >= 0
    entries = pick(entries, chosen)
    entries["node"], entries["peer"] = ledgers.nodes[ledger[chosen]].T
    return entries


def check_retold(ledgers: Ledgers, told: Rows, shelves: Iterator[bytes]) -> Rows:
    """Returns which of the acts it has dealt with. Any other is a violation. The newest shelves come first."""
    (ledger, end), named = ledgers.of(told, "b"), requests_named(told)
    wanted, entries = Numbering(ledger, named), [np.zeros(0, ENTRY)]
    found = np.zeros(wanted.size, bool)
    while not found[:-1].all() and (shelf := next(shelves, None)) is not None:
        rows = np.frombuffer(shelf, ENTRY)
        numbers = wanted.find(ledgers.of(rows, "peer")[0], rows["request"])
        entries.append(pick(rows, numbers >= 0))
        found[numbers] = True
    known, kinds = found.take(wanted.numbers), told["kind"]
    restarted = ledgers.last_boot[ledger, end] > ledgers.context.made_at(named)
    restarted &= (told["life"] > 1) | ledgers.gaps[ledger, end]  # a gap may hide its earlier lives
    checked = known & (restarted | (kinds != r.OUTCOME))
    acts = pick(told, checked)
    Notifications(
        RequestHistories(ledgers, LedgerRows(join(entries), acts, np.zeros(0, END), np.zeros(0, MISS))), acts
    )
    # A site hears of pairs without a gap, so built-in clients' come again too. Only their order matters.
    in_between = ~known & restarted & (kinds == r.DELIVER)
    lost = ~known & ~in_between & ledgers.gaps.any(1).take(ledger)
    ledgers.findings.skip(
        "what sites were told again of requests whose audit was lost with a machine", int(lost.sum())
    )
    dealt_with: Rows = checked | in_between | lost
    return dealt_with
