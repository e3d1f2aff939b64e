"""The layout of a node's trace: the simulator's record of what its hardware did and its clients were told.

A trace is a sequence of 32-byte records, in the order of the acts. `time` is true simulated time in
microseconds, free of the node's clock error. `kind` is written last, so a record that a kill cut short has
kind 0 and never took effect. The engine seals a trace once its node has stopped; a trace that does not end
with SEAL is incomplete. After a takeover, a trace starts with a SEAL that names the shard with the earlier part.

    kind       id       value          a        b          c         flags
    BOOT       -        -              -        -          -         -
    LOAD       chain    fade time      memory   neighbour  try       1: the try succeeds if both sides load
    SWAP       chain    -              memory   memory     success   outcome (Pauli bits)
    MEASURE    chain    -              memory   basis      -         bit, before any correction
    TELEPORT   chain    bit sent       memory   basis      -         outcome (Pauli bits)
    RELEASE    chain    -              memory   -          -         -
    LEASE      chain    expiry         memory   far end    try       grade
    DECIDE     chain    -              -        -          -         -
    COMMIT     chain    -              -        -          -         correction
    ABORT      chain    -              -        -          cause     -
    OPEN       chain    request        memory   far end    fidelity  correction + 4 * grade
    SYNC       mine     theirs         -        far end    -         -
    SUBMIT     request  client         -        far end    allowed   1: `measure`
    REFUSE     request  retry hint     -        far end    reason    -
    ACCEPT     request  -              -        far end    -         -
    DELIVER    chain    request        low      far end    high      bit + 2 * basis
    VOID       chain    request        -        far end    -         -
    OUTCOME    request  -              -        far end    reason    outcome
    SEAL       -        shard + 1      -        -          -         1: earlier records may be lost
    PAIR       circuit  pair           memory   far end    try       -
    CIRCUIT    circuit  last load      low      far end    high      -
    CANCEL     request  -              -        far end    -         -
    PURIFY     circuit  rotation       memory   memory     step      bit
    ROUTE      tag      eight bytes    part     far end    length    -
    BOOKED     tag      chains         -        far end    -         -
    CLAIM      batch    circuit        memory   neighbour  try       -
    FAILED     chain    memory time    too many neighbour  tries     -

SWAP, MEASURE, TELEPORT and RELEASE empty the memories that they name. PURIFY is this node's side of a step of
purification: it rotates both halves, keeps the one in its first memory, whose earlier steps it counts, and measures the
one in its second. Before 0.6.0, the rotation was always ABOUT_X.
A TELEPORT with no basis moves the half into the site's processor, and its outcome is the half's hidden bits.
The chain in those records is the one that the command named, not necessarily the one that the memory held.
After a BOOT, memories hold what the node's last incarnation left in them until that fades.

LEASE: the end sent its lease. Its expiry is a clock reading, the same number at both ends. A lease that rides
the herald has one record for each try that it covers, at the time of that try's LOAD. DECIDE: the
commit relay had both leases. COMMIT: an end learnt the commit, from the relay or from a confirm. ABORT: this
node started an abort. SYNC: so many entries of this end's own stream, and of its copy of the other, are now
on its disk; after a BOOT it says what the disk held.

On a poor link of a chain, only the first try and those that work have a LOAD, a LEASE and a RELEASE. One FAILED counts
the others once the side has its half or has given up. Folders before format 7 record every try.
If more tries are under way than the node has emitters, the device adds a FAILED of no tries that says how many.

In a circuit, `chain` is the circuit in all records but DELIVER and VOID, which name the pair, and a LOAD and a
LEASE have the flag IN_CIRCUIT. Tries that fail leave no record. Each end's LEASE follows the herald, and has its own
expiry and the circuit's grade. A measured half may be leased when its memory holds another.
PAIR gives a half its pair's identity: at the sequencer before the LEASE, and at
the follower just before the COMMIT. That COMMIT has the pair's expiry as its value, and `a`, `b` and `c` as in PAIR.
Two leases that meet too late for a pair leave no COMMIT, and both halves are released. There is no DECIDE. An ABORT
has the memory, neighbour and try of the half whose segment this node discards. CIRCUIT: the sequencer booked or
extended a circuit, for which no node loads a memory after that clock reading.

A link loads its own pairs as a circuit would, for a batch. That has a negative identity, with the batch's start as
its stamp. CLAIM: the half in this memory is from now on the circuit's, as that try of it.

ROUTE records, in the order of their parts, spell a `routes.BookedRoute` that the site is about to book. A CIRCUIT
names its route by the tag `low + 65536 * high`. BOOKED: the site has booked so many more chains on that route. It is
written for the first, and then whenever they have grown by a quarter. Folders before format 5 have no routes.

OPEN, REFUSE, ACCEPT, DELIVER, VOID and OUTCOME are what the site's applications were told; both ends are
told all but refusals. A client that sends its key again repeats SUBMIT and is told again. `client` is a
closed-loop client's number, OUTSIDE, or `FIRST_ARRIVAL - row` for an open-loop row. The trace's rows come first, and
then the demand's, for their rates. A pair's position, modulo POSITIONS, is
`low + 65536 * high`, and a claimed fidelity is a fraction of FIDELITY_UNIT. The bit in DELIVER is the one
that the application got: corrected at the follower. CANCEL: an outside client's cancel was answered.
An outside client's deadline is less than 2 ** `allowed` microseconds away. Before 0.5.0, that is 0.
"""

import struct
from typing import Final

RECORD: Final = struct.Struct("<qqqHHHBB")
FIELDS: Final = ("time", "id", "value", "a", "b", "c", "flags", "kind")
SIZE: Final = 32
PAGE: Final = 4096  # traces are summed and dropped in whole pages
RUNNING: Final = 1 << 16  # is added to the number of bytes of a running sum: see `trace_sums`

BOOT: Final = 1
LOAD: Final = 2
SWAP: Final = 3
MEASURE: Final = 4
TELEPORT: Final = 5
RELEASE: Final = 6
LEASE: Final = 7
DECIDE: Final = 8
COMMIT: Final = 9
ABORT: Final = 10
OPEN: Final = 11
SYNC: Final = 12
SUBMIT: Final = 13
REFUSE: Final = 14
ACCEPT: Final = 15
DELIVER: Final = 16
VOID: Final = 17
OUTCOME: Final = 18
SEAL: Final = 19
PAIR: Final = 20
CIRCUIT: Final = 21
CANCEL: Final = 22
PURIFY: Final = 23
ROUTE: Final = 24
BOOKED: Final = 25
CLAIM: Final = 26
FAILED: Final = 27

IN_CIRCUIT: Final = 32  # a flag of LOAD and LEASE

# What both nodes do to both their halves before a step of purification. A rotation is a quarter turn.
ABOUT_X: Final = 0  # as in DEJMPS. The step then compares the pairs in Y
ABOUT_Y: Final = 1  # it compares them in X
UNROTATED: Final = 2  # it compares them in Z
ROTATIONS: Final = ("about X", "about Y", "none")

OUTSIDE: Final = -1
FIRST_ARRIVAL: Final = -2
POSITIONS: Final = 1 << 32
FIDELITY_UNIT: Final = 65535

CAUSES: Final = (
    "",
    "declined",
    "link failed",
    "no herald",
    "swap failed",
    "too late",
    "mismatch",
    "unwanted",
    "cut off",
    "purification failed",
)
DECLINED: Final = 1
LINK_FAILED: Final = 2
NO_HERALD: Final = 3
SWAP_FAILED: Final = 4
TOO_LATE: Final = 5
MISMATCH: Final = 6
UNWANTED: Final = 7
CUT_OFF: Final = 8
IMPURE: Final = 9
# A switch closes a circuit with these causes, which no trace records, to have one of the other kind booked.
POOL: Final = 10
STOP_POOLING: Final = 11
