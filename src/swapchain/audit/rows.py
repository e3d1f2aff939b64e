"""The tables that the audit's phases hand to each other, and the two that it hands to its users.

Times are true simulated microseconds. Between phases, a thing that did not happen has the time NEVER, so
that plain comparisons work; in `REQUEST` and `PAIR` it has NONE.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from swapchain.formats import entries, records

Rows = NDArray[Any]

NEVER: Final = 1 << 60
NONE: Final = -1

_RECORD: Final = list(zip(records.FIELDS, ["<i8"] * 3 + ["<u2"] * 3 + ["u1"] * 2, strict=True))
RECORD: Final = np.dtype(_RECORD)

# A record, with its node, and the half that was in the memory that it names.
ACT: Final = np.dtype([*_RECORD, ("node", "<u2"), ("unused", "<u2"), ("peer", "<u2"), ("attempt", "<u2")])
# A site's record of its ledger, with the number of BOOTs so far.
TOLD: Final = np.dtype([*_RECORD, ("node", "<u2"), ("life", "<u4"), ("unused", "<u2")])
IDENTITY: Final = 255  # a kind of act that no trace has: a sequencer's PAIR, with `id` and `value` exchanged

# What became of one LOAD. A half's identity is (chain, node, peer, attempt), where the chain may be a circuit.
HALF: Final = np.dtype(
    [
        ("chain", "<i8"),
        ("loaded", "<i8"),
        ("fades", "<i8"),
        ("ended", "<i8"),
        ("node", "<u2"),
        ("peer", "<u2"),
        ("attempt", "<u2"),
        ("partner_peer", "<u2"),  # with `partner_attempt`, the half that it was swapped with
        ("partner_attempt", "<u2"),
        ("flags", "u1"),  # of its LOAD
        ("ended_by", "u1"),  # the kind of record that ended it: LOAD if it was loaded over, 0 if nothing did
        ("joined_by_swap", "?"),  # its swap succeeded, on two live halves of one chain
        ("basis", "u1"),
        # A swap's Pauli bits, or a measured bit. A half that a purification spent adds twice the step's rotation.
        ("result", "u1"),
    ]
)

# The truth about an end that opened a `keep` pair, or measured its half of a joined `measure` pair.
END: Final = np.dtype(
    [
        ("chain", "<i8"),
        ("node", "<u2"),
        ("far", "<u2"),
        ("request", "<i8"),
        ("grade", "u1"),
        ("flags", "u1"),
        ("hops", "<u2"),
        ("loaded", "<i8"),
        ("opened", "<i8"),
        ("expiry", "<i8"),
        ("correction", "u1"),
        ("basis", "u1"),
        ("bit", "u1"),
        ("ceiling", "<f8"),  # the highest fidelity that this end could honestly claim
        ("fidelity", "<f8"),
        ("bias_x", "<f4"),  # as in `PAIR`
        ("bias_z", "<f4"),
    ]
)
BIAS_BYTES: Final = 8
JOINED: Final = 1  # if not, it was reported already, as a violation or as unchecked
UNKNOWN_THERE: Final = 2  # the other end of a circuit's pair is not known to have learnt its identity

# An end that leased a pair and did not take it up, although the other end did or may have.
MISS: Final = np.dtype(
    [
        ("chain", "<i8"),
        ("node", "<u2"),
        ("far", "<u2"),
        ("expiry", "<i8"),
        ("heard", "u1"),  # what it had in time
        ("faulted", "?"),  # a fault was where and when it could be the cause
    ]
)
HEARD_ALL: Final = 1  # so no lost message can be the cause
HEARD_COMMIT: Final = 2  # of a pair that was planned as `confirmed`

# One entry on one site's disk. A field has the meaning that it has in `formats.entries`, where the entry has it.
COPY: Final = np.dtype(
    [
        ("digest", "<u8"),  # of all its fields, also those that no check reads
        ("tag", "u1"),
        ("stream", "u1"),
        ("node", "<u2"),
        ("peer", "<u2"),
        ("grade", "u1"),
        ("correction", "u1"),
        ("place", "<i8"),  # in its stream
        ("request", "<i8"),
        ("chain", "<i8"),  # in a `Request`, a hash of its key, or 0 if that is empty
        ("serial", "<i8"),
        ("time", "<i8"),  # a deadline, or an `Epoch`'s boot
        ("hold", "<i8"),
        ("pairs", "<i8"),
        ("fidelity", "<f8"),  # claimed, or asked for
        ("reading", "<u4"),  # as in `TraceState`
        ("letters", "<u4"),  # of a request's bases: for each, the bit of its place in the alphabet
        ("outcome", "u1"),
        ("reason", "u1"),
        ("measure", "?"),
        ("confirmed", "?"),
        ("bases", "u1", 2),
        ("bits", "u1", 2),
    ]
)
CUT: Final = 255  # a tag that no entry has: the stream holds nothing from this place on

# An entry that the two ends have settled on, with when it was on both disks, and a delivered pair's position.
ENTRY: Final = np.dtype([*COPY.descr, ("agreed", "<i8"), ("position", "<i8")])

OUTCOMES: Final = (*entries.OUTCOMES, "refused")
REFUSED: Final = OUTCOMES.index("refused")
REASONS: Final = (*entries.REASONS, "site_restarted")  # before it had answered. No site gives this one
SITE_RESTARTED: Final = REASONS.index("site_restarted")

REQUEST: Final = np.dtype(
    [
        ("id", "<i8"),
        ("src", "<u2"),
        ("dst", "<u2"),
        ("client", "<i8"),  # as in SUBMIT
        ("measure", "?"),
        ("asked", "<i8"),  # pairs; 0 if it never reached a ledger
        ("pairs", "<i8"),  # delivered
        ("hops", "<u2"),  # of its last delivered pair; 0 if it has none
        ("submitted", "<i8"),
        ("accepted", "<i8"),  # when it was on both disks
        ("ended", "<i8"),  # when its client was told, or else when the outcome was on both disks
        ("wait", "<i8"),  # NONE also if it ended within a gap, where `ended` is only the earliest time
        ("outcome", "u1"),  # an index into OUTCOMES
        ("reason", "u1"),  # an index into REASONS
    ]
)

NO_GRADE: Final = 255  # a pair takes its grade as it opens, is measured or is delivered

# Every pair that some end opened or that a ledger names. Of two values, the first is the sequencer's.
PAIR: Final = np.dtype(
    [
        ("chain", "<i8"),
        ("request", "<i8"),
        ("ends", "<u2", 2),
        ("hops", "<u2"),
        ("grade", "u1"),  # an index into formats.entries.GRADES, or NO_GRADE
        ("position", "<i8"),  # in its ledger; NONE unless delivered
        ("void", "?"),
        ("one_sided", "?"),
        ("loaded", "<i8", 2),
        ("opened", "<i8", 2),
        ("expiry", "<i8"),
        ("delivered", "<i8"),  # when its entry was on both disks
        ("voided", "<i8"),  # when its verdict `void` was
        ("fidelity", "<f8"),  # true, once both halves were used; NaN if a trace is missing
        ("bias_x", "<f4"),  # its error rate in X, less the 2 (1 - F) / 3 of a Werner pair
        ("bias_z", "<f4"),
        ("claimed", "<f8"),  # in the ledger; NaN unless delivered
        ("correction", "u1"),
        ("bases", "u1", 2),  # 0 where the half was not measured
        ("bits", "u1", 2),  # the follower's is corrected
    ]
)

# A pair's route, or a link of a route: see `crossings.py`.
CROSSING: Final = np.dtype([("chain", "<i8"), ("node", "<u2"), ("peer", "<u2"), ("route", "<i8")])


def one_of(*kinds: int) -> Rows:
    """A table to index with record kinds: true for these."""
    table = np.zeros(256, bool)
    table[list(kinds)] = True
    return table


def as_acts(rows: Rows, node: int) -> Rows:
    return widened(rows, ACT, node)


def widened(rows: Rows, dtype: np.dtype[np.void], fill: int = 0) -> Rows:
    """The rows as a type that has more fields at its end. Each new word is `fill`."""
    words, width = np.empty((len(rows), dtype.itemsize // 8), "<i8"), rows.itemsize // 8
    words[:, :width], words[:, width:] = rows.view("<i8").reshape(-1, width), fill
    return words.reshape(-1).view(dtype)


def blank(dtype: np.dtype[np.void], **fields: float) -> Rows:
    """One row, to stand at the end of a table for the place -1."""
    row = np.zeros(1, dtype)
    for name, value in fields.items():
        row[name] = value
    return row


def join(parts: list[Rows]) -> Rows:
    """`np.concatenate`, which copies structured arrays field by field."""
    return np.concatenate([part.view(np.uint8) for part in parts]).view(parts[0].dtype)


def stable_order(keys: Rows) -> Rows:
    """A stable `argsort`. Where keys and places fit in one word, NumPy's vector sort does it several times faster."""
    bits = len(keys).bit_length()
    if not len(keys) or (int(keys.max()) - int(least := keys.min())).bit_length() + bits > 63:
        return np.argsort(keys, kind="stable")
    packed: Rows = (keys - least) << bits | np.arange(len(keys))
    packed.sort()
    return packed & (1 << bits) - 1


def firsts(values: Rows) -> Rows:
    """Where sorted values differ from the one before."""
    changes = np.ones(len(values), bool)
    np.not_equal(values[1:], values[:-1], out=changes[1:])
    return changes


def pick(rows: Rows, mask: Rows) -> Rows:
    """`rows[mask]`, which NumPy does several times more slowly on structured arrays."""
    return rows.take(np.flatnonzero(mask))


def find(keys: Rows, wanted: Rows) -> Rows:
    """The place of each wanted value among sorted keys, or -1."""
    if not len(keys):
        return np.full(len(wanted), -1)
    places = np.searchsorted(keys, wanted)
    return np.where(keys.take(places, mode="clip") == wanted, places, -1)


class RowIndex:
    """`find` for many values in no order. A hash table has nearly all the keys, and the rest are searched for."""

    def __init__(self, keys: Rows) -> None:
        self._keys = keys
        self._bits = min(len(keys).bit_length() + 4, 22)
        self._places = np.zeros(1 << self._bits, np.int32)
        self._places[_slots(keys, self._bits)] = np.arange(len(keys))

    def find(self, wanted: Rows) -> Rows:
        if not len(self._keys):
            return find(self._keys, wanted)
        places: Rows = self._places.take(_slots(wanted, self._bits)).astype(np.int64)
        others = np.flatnonzero(self._keys.take(places) != wanted)
        places[others] = find(self._keys, wanted[others])
        return places


def distinct(values: Rows) -> Rows:
    """`np.unique`, for values that repeat many times. Only those that a hash table cannot hold are sorted twice."""
    slots = _slots(values, bits := min(len(values).bit_length(), 18) + 1)
    table, used = np.empty(1 << bits, np.int64), np.zeros(1 << bits, bool)
    table[slots], used[slots] = values, True
    found = np.sort(np.concatenate([table[used], values[table.take(slots) != values]]))
    return pick(found, firsts(found))


def _slots(keys: Rows, bits: int) -> Rows:
    return (keys.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(64 - bits)).view(np.int64)
