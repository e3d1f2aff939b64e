"""The keys under which logs of earlier formats hold a run: digests of the scenario as it was laid out then."""

import hashlib
from typing import Any, Final

import msgspec

from swapchain.scenario import model

_Layout = dict[type[msgspec.Struct], str]

_VERSION: Final = b"0.1.0"
_FORMAT_1: Final[_Layout] = {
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
_FORMAT_2: Final = _FORMAT_1 | {kind: f"{_FORMAT_1[kind]} min_fidelity" for kind in (model.Ask, model.Load)}
_DEFAULTS: Final = {
    kind: {field.name: field.default for field in msgspec.structs.fields(kind)} for kind in _FORMAT_1
}


def earlier_digests(scenario: model.Scenario, own_code: bytes) -> tuple[str, ...]:
    """The newest format comes first."""
    encoded = (msgspec.msgpack.encode(_as_it_was(scenario, layout)) for layout in (_FORMAT_2, _FORMAT_1))
    return tuple(hashlib.sha256(_VERSION + own_code + each).hexdigest()[:24] for each in encoded)


def _as_it_was(value: Any, layout: _Layout) -> Any:
    """A later field stays in unless it has its default, so a scenario that uses one matches no old run."""
    if isinstance(value, tuple):
        return [_as_it_was(each, layout) for each in value]
    if type(value) not in layout:
        return value
    old, now, usual = layout[type(value)].split(), msgspec.structs.asdict(value), _DEFAULTS[type(value)]
    later = {name: each for name, each in now.items() if name not in old and each != usual[name]}
    return {name: _as_it_was(now[name], layout) for name in old} | later
