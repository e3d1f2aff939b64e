"""Checks that no two requests of one site in one ledger have the same key."""

from typing import Final

import numpy as np

from swapchain.audit.checks.ledger_set import Ledgers
from swapchain.audit.groups import Numbering, keyed, least
from swapchain.audit.rows import Rows, firsts, pick

# `node` made the request, and `key` is a hash.
KEY: Final = np.dtype([("key", "<i8"), ("request", "<i8"), ("node", "<u2"), ("peer", "<u2")])


def keys_of(ledgers: Ledgers, requests: Rows) -> Rows:
    """Of these `Request` entries."""
    requests = pick(requests, requests["chain"] != 0)
    ledger, keys = ledgers.of(requests, "peer")[0], np.zeros(len(requests), KEY)
    keys["key"], keys["request"] = keyed(requests["chain"], requests["serial"]), requests["request"]
    keys["node"] = ledgers.nodes[ledger, requests["stream"]]
    keys["peer"] = ledgers.nodes[ledger, 1 - requests["stream"]]
    return keys


def check_keys(ledgers: Ledgers, keys: Rows) -> None:
    """The last round has every outside client's key, so it first looks for doubles by a plain sort."""
    words = keyed(keys["node"], keys["peer"], keys["key"])
    ordered = np.sort(words)
    if len(doubles := ordered[~firsts(ordered)]):
        shared = np.isin(words, doubles)
        same, keys = Numbering(words[shared]), pick(keys, shared)
        ids = keys["request"]
        earliest = least(same.numbers, ids, same.size).take(same.numbers)
        ledgers.flag(
            "outcome",
            earliest != ids,
            ledgers.of(keys, "peer")[0],
            ledgers.context.made_at(ids),
            lambda i: f"requests {earliest[i]} and {ids[i]} share the key",
        )
