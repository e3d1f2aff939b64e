"""Checks the clients' history against what the manual promises them. Each check yields what it finds wrong."""

from collections.abc import Iterator

from msgspec.structs import asdict

from swapchain.audit.findings import ms
from swapchain.client_protocol import messages
from swapchain.explore.history import History

_OPTIONS = ("kind", "pairs", "confirmed")
_OWN = ("peer", "basis", "bit")  # the fields of an event in which the two sites may differ


def keys(history: History) -> Iterator[str]:
    """A key names one request for good, through restarts and lost disks."""
    requests: dict[tuple[str, str, str], str] = {}  # by the site that submitted, its peer and the key
    told: dict[tuple[str, str, str, bool], messages.Request] = {}  # by the site that was told
    for time, site, message, command in history.lines:
        if isinstance(message, messages.Request) and frozenset((site, message.peer)) not in history.lost:
            origin, target = (message.peer, site) if message.incoming else (site, message.peer)
            first = requests.setdefault((origin, target, message.key), message.request)
            if first != message.request:
                yield f"the key {message.key!r} of {origin} named request {first}, and then {message.request}"
            told[site, message.peer, message.key, message.incoming] = message
        if isinstance(command, messages.Submit | messages.Ask):
            known = told.get((site, command.peer, command.key, getattr(command, "incoming", False)))
            if known is None:
                continue
            same = all(getattr(command, option, value) == value for option, value in _options(known).items())
            reason = message.reason if isinstance(message, messages.Refused) else None
            if reason != (None if same else "key_conflict"):
                answer = f"refused it as {reason}" if reason else "took it with other terms"
                yield f"{site} had accepted the key {command.key!r}, and at {ms(time)} {answer}"


def _options(request: messages.Request) -> dict[str, object]:
    return {option: getattr(request, option) for option in _OPTIONS}


def events(history: History) -> Iterator[str]:
    """A cursor means one event, at both sites and in every incarnation, and both sites get every one."""
    told: dict[tuple[str, str, int], dict[str, object]] = {}
    for time, site, message, _ in history.lines:
        if isinstance(message, messages.Verdict) and frozenset((site, message.peer)) not in history.lost:
            event = {name: value for name, value in asdict(message).items() if name not in _OWN}
            first = told.setdefault((site, message.peer, message.cursor), event)
            for other in (first, told.get((message.peer, site, message.cursor), event)):
                if other != event:
                    yield f"{site} told {event} at {ms(time)}, but that cursor had been {other}"
        elif isinstance(message, messages.Refused) and message.reason == "history_lost" and not history.lost:
            yield f"{site} turned down a cursor at {ms(time)}: {message.message}"
    for site, peer, cursor in told:
        if (peer, site, cursor) not in told:
            yield f"{peer} never told event {cursor}, which {site} did"


def outcomes(history: History) -> Iterator[str]:
    """An accepted request ends at both sites."""
    for _, site, message, _ in history.lines:
        if isinstance(message, messages.Request) and frozenset((site, message.peer)) not in history.lost:
            for end in sorted({site, message.peer} - history.endings[message.request].keys()):
                yield f"{end} never told its client that request {message.request} had ended"
