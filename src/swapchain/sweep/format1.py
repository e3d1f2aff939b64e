"""The key under which a log of format 1 holds a run: a digest of the scenario as version 0.1.0 laid it out."""

import hashlib
from typing import Any, Final

import msgspec

from swapchain.scenario import model

_VERSION: Final = b"0.1.0"
_FIELDS: Final[dict[type[msgspec.Struct], str]] = {
    model.Scenario: "nodes links name seed duration_ms warmup_ms hardware channel protocol demand arrivals faults "
    "load pinned",
    model.Node: "name endpoint memories x_km y_km",
    model.Link: "a b delay_ab_ms delay_ba_ms success fidelity km",
    model.Hardware: "relay_memories endpoint_memories fade_ms fade_spread_ms link_success swap_success "
    "link_fidelity coherence_ms clock_error_ms disk_ms",
    model.Channel: "loss duplicate jitter_ms",
    model.Protocol: "order commit scheduler second_route",
    model.Demand: "ask clients start_ms stop_ms",
    model.Arrival: "ask at_ms",
    model.Ask: "src dst kind pairs deadline_ms hold_ms",
    model.Fault: "at_ms do nodes links for_ms when in_flight to_ms by_ms one_way nth write_survives",
    model.Load: "kind pairs deadline_ms hold_ms",
}
_DEFAULTS: Final = {
    kind: {field.name: field.default for field in msgspec.structs.fields(kind)} for kind in _FIELDS
}


def format1_digest(scenario: model.Scenario, own_code: bytes) -> str:
    return hashlib.sha256(_VERSION + own_code + msgspec.msgpack.encode(_as_it_was(scenario))).hexdigest()[:24]


def _as_it_was(value: Any) -> Any:
    """A later field stays in unless it has its default, so a scenario that uses one matches no old run."""
    if isinstance(value, tuple):
        return [_as_it_was(each) for each in value]
    if type(value) not in _FIELDS:
        return value
    old, now, usual = _FIELDS[type(value)].split(), msgspec.structs.asdict(value), _DEFAULTS[type(value)]
    later = {name: each for name, each in now.items() if name not in old and each != usual[name]}
    return {name: _as_it_was(now[name]) for name in old} | later
