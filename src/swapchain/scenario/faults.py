"""`[[fault]]` tables, checked against a network."""

from collections.abc import Mapping, Sequence
from typing import Any, get_args

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Fault, Link, Moment, Node
from swapchain.scenario.rules import Choice, Flag, ListOf, NodeName, Number, Rule, suggest
from swapchain.scenario.schema import SPAN, TIME

# For each action, the keys that it needs and those that it may have, besides at_ms, do and for_ms.
KEYS: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {
    "kill": (("nodes",), ("when", "in_flight", "nth", "write_survives")),
    "pause": (("nodes",), ()),
    "wipe": (("nodes",), ("when", "in_flight", "nth")),
    "rollback": (("nodes", "to_ms"), ("when", "in_flight", "nth")),
    "partition": (("nodes",), ("one_way",)),
    "cut": (("links",), ("one_way",)),
    "slow": (("links", "by_ms"), ("one_way",)),
}


class FaultReader:
    """Turns tables in the form of `[[fault]]`, from a file or for a live cluster, into faults."""

    def __init__(self, nodes: Sequence[Node], links: Sequence[Link]) -> None:
        self.nodes = nodes
        self.links = {(min(link.a, link.b), max(link.a, link.b)) for link in links}
        name = NodeName(node.name for node in nodes)
        self.rules: dict[str, Rule] = {
            "at_ms": TIME,
            "do": Choice(KEYS),
            "for_ms": SPAN,
            "nodes": ListOf(name, '["a"]'),
            "links": ListOf(ListOf(name, '["a", "b"] for each link', 2), '[["a", "b"]]'),
            "when": Choice(get_args(Moment)),
            "in_flight": Number(1, 512, whole=True),
            "to_ms": TIME,
            "by_ms": SPAN,
            "one_way": Flag(),
            "nth": Number(1, 10**9, whole=True),
            "write_survives": Flag(),
        }

    def read(self, place: str, table: Mapping[str, Any]) -> Fault:
        for key in table:
            if key not in self.rules:
                raise BadInput(f"{place}: unknown key {key!r}{suggest(key, self.rules)}")
        values = {key: self.rules[key].at(f"{place}.{key}", value) for key, value in table.items()}
        _check_keys(place, values)
        for key in ("nodes", "links"):  # naming one twice does not make it fail twice
            values[key] = tuple(dict.fromkeys(values.get(key, ())))
        fault = Fault(**values)
        self._check_targets(place, fault)
        if fault.to_ms > fault.at_ms:
            raise BadInput(f"{place}.to_ms: {fault.to_ms:g} is later than at_ms, {fault.at_ms:g}")
        return fault

    def _check_targets(self, place: str, fault: Fault) -> None:
        for a, b in fault.links:
            if (min(a, b), max(a, b)) not in self.links:
                raise BadInput(
                    f"{place}.links: no link joins {self.nodes[a].name!r} and {self.nodes[b].name!r}"
                )
        for node in (self.nodes[number] for number in fault.nodes if fault.when):
            if not node.endpoint and fault.when in ("mid_sync", "mid_reconcile"):
                raise BadInput(f"{place}.when: {node.name!r} is a relay, and only endpoints keep ledgers")
            if not node.carries and fault.when in ("after_swap", "between_commits"):
                raise BadInput(f"{place}.when: {node.name!r} is an endpoint, and only relays swap")
            if fault.when == "after_swap" and 2 * fault.in_flight > node.memories:
                raise BadInput(
                    f"{place}.in_flight: {node.name!r} has {node.memories} memories, "
                    f"too few for {fault.in_flight} swaps at once"
                )
        if fault.do == "partition" and len(fault.nodes) == len(self.nodes):
            raise BadInput(f"{place}.nodes: lists every node, which leaves no other side")


def _check_keys(place: str, values: Mapping[str, Any]) -> None:
    if "do" not in values:
        raise BadInput(f"{place}: needs the key 'do', one of {', '.join(KEYS)}")
    needed, optional = KEYS[values["do"]]
    for key in values:
        if key not in ("at_ms", "do", "for_ms", *needed, *optional):
            takes = ", ".join(("at_ms", "for_ms", *needed, *optional))
            raise BadInput(f"{place}.{key}: does not go with {values['do']!r}, which takes {takes}")
    for key in ("at_ms", *needed):
        if key not in values:
            raise BadInput(f"{place}: {values['do']!r} needs the key {key!r}")
    if "in_flight" in values and values.get("when") != "after_swap":
        raise BadInput(f'{place}.in_flight: needs when = "after_swap"')
    if "nth" in values and values.get("when") in (None, "after_swap"):
        raise BadInput(f'{place}.nth: needs a `when` other than "after_swap"')


def fault_table(fault: Fault, nodes: Sequence[Node]) -> dict[str, Any]:
    """The table that reads back as this fault."""
    needed, optional = KEYS[fault.do]
    plain = Fault(fault.at_ms, fault.do)
    given = [key for key in (*optional, "for_ms") if getattr(fault, key) != getattr(plain, key)]
    table = {key: getattr(fault, key) for key in ("at_ms", "do", *needed, *given)}
    if "nodes" in table:
        table["nodes"] = [nodes[number].name for number in fault.nodes]
    else:
        table["links"] = [[nodes[a].name, nodes[b].name] for a, b in fault.links]
    return table
