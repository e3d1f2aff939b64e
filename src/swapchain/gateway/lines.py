"""A client's lines as commands."""

from typing import Final

import msgspec

from swapchain.client_protocol.messages import MALFORMED, AnyCommand, Measure, Ping, Refusal, Take, Teleport

_decode: Final = msgspec.json.Decoder(AnyCommand).decode
_split: Final = msgspec.json.Decoder(list[msgspec.Raw]).decode


def commands_in(lines: list[bytes]) -> list[bytes]:
    """An array stands for its elements, each as if on a line of its own. A blank line stands for nothing."""
    commands: list[bytes] = []
    for line in lines:
        if line.startswith(b"{"):
            commands.append(line)
        elif line.strip():
            try:
                commands += [bytes(each) for each in _split(line)]
            except MALFORMED:  # it is parsed, or refused, in its turn
                commands.append(line)
    return commands


def parse(line: bytes) -> AnyCommand:
    try:
        command: AnyCommand = _decode(line)
    except MALFORMED as error:
        raise Refusal("bad_command", str(error)[:200]) from None
    return command


def parsed(line: bytes) -> AnyCommand | None:
    try:
        return parse(line)
    except Refusal:
        return None


def pair_used_by(line: bytes) -> str:
    """Empty unless it is a use of a pair."""
    use = parsed(line) if b'"pair"' in line else None
    return use.pair if isinstance(use, (Measure, Teleport, Take)) else ""


def is_ping(line: bytes) -> bool:
    return b'"ping"' in line and isinstance(parsed(line), Ping)
