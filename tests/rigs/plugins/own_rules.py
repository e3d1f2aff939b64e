"""The examples of a researcher's own rules, each with a scenario in which it has something to decide."""

from rigs import ROOT

EXAMPLES = ROOT / "examples"
_CRASHES = 'fault=[{at_ms=450, do="kill", nodes=["aspen"], for_ms=20}]'
BUSY = ["duration_ms=900", "warmup_ms=0", "load.pairs=5", "hardware.relay_memories=4", _CRASHES]
RULES = {
    "chains": [
        "protocol.scheduler=calendar",
        "protocol.queue=queues:first_come_first_served",
        "protocol.admit=queues:admit_a_few",
        "protocol.route=avoid_load:route",
    ],
    "circuits": [
        "protocol.policy=learn_cutoff:policy",
        "protocol.queue=queues:shortest_first",
        "protocol.route=avoid_load:route",
    ],
}
