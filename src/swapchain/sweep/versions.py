"""The digest under which a version of swapchain logs a run. It depends on the fields that its scenarios have."""

import hashlib
from collections.abc import Iterator
from functools import cache
from typing import Any, Final, get_args

import msgspec
from msgspec import NODEFAULT, Struct
from msgspec.structs import FieldInfo, fields

from swapchain import __version__
from swapchain.formats.scenario_model import Scenario


class Version(Struct, frozen=True):
    number: str
    fields: dict[str, str]  # of each class in a scenario, in order, with spaces between them

    def digest(self, scenario: Scenario, own_code: bytes) -> str:
        encoded = msgspec.msgpack.encode(scenario if self == THIS_VERSION else self._as_it_was(scenario))
        return hashlib.sha256(self.number.encode() + own_code + encoded).hexdigest()[:24]

    def _as_it_was(self, value: Any) -> Any:
        """A later field stays in unless it has its default, so a scenario that uses one matches no old run."""
        if isinstance(value, tuple):
            return [self._as_it_was(each) for each in value]
        if (kind := type(value).__name__) not in self.fields:
            return value
        old, now, usual = self.fields[kind].split(), msgspec.structs.asdict(value), _DEFAULTS[kind]
        later = {name: each for name, each in now.items() if name not in old and each != usual[name]}
        values = {name: self._as_it_was(now.get(name)) for name in old} | later
        return _class_with(*values)(**values)


@cache
def _class_with(*names: str) -> type[Struct]:
    """A dict would not do: a field that is unset is left out, yet counts towards the width of the encoding's head."""
    return msgspec.defstruct("Earlier", names)


def _classes(annotation: Any) -> Iterator[type[Struct]]:
    """All that occur in a type, at any depth."""
    parts = get_args(annotation)
    if isinstance(annotation, type) and issubclass(annotation, Struct):
        yield annotation
        parts = tuple(field.type for field in fields(annotation))
    for part in parts:
        yield from _classes(part)


def _default(field: FieldInfo) -> object:
    return field.default if field.default_factory is NODEFAULT else field.default_factory()


_DEFAULTS: Final = {
    kind.__name__: {field.name: _default(field) for field in fields(kind)} for kind in _classes(Scenario)
}
THIS_VERSION: Final = Version(__version__, {kind: " ".join(names) for kind, names in _DEFAULTS.items()})

_FIRST: Final = {
    "Scenario": "nodes links name seed duration_ms warmup_ms hardware channel protocol demand arrivals faults "
    "load pinned",
    "Node": "name endpoint memories x_km y_km",
    "Link": "a b delay_ab_ms delay_ba_ms success fidelity km",
    "Hardware": "relay_memories endpoint_memories fade_ms fade_spread_ms link_success swap_success "
    "link_fidelity coherence_ms clock_error_ms disk_ms",
    "Channel": "loss duplicate jitter_ms",
    "Protocol": "order commit scheduler second_route",
    "Demand": "ask clients start_ms stop_ms",
    "Arrival": "ask at_ms",
    "Ask": "src dst kind pairs deadline_ms hold_ms",
    "Fault": "at_ms do nodes links for_ms when in_flight to_ms by_ms one_way nth write_survives",
    "Load": "kind pairs deadline_ms hold_ms",
}
# The releases that did not describe themselves in a sweep's folder, oldest first.
UNDESCRIBED: Final = (
    Version("0.1.0", _FIRST),
    Version("0.1.0", _FIRST | {kind: f"{_FIRST[kind]} min_fidelity" for kind in ("Ask", "Load")}),
)
