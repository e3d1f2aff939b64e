"""A machine that has joined is given no options, so at each start it takes those of the others."""

from typing import Final

from msgspec import json

from swapchain.cluster.config import RunOptions
from swapchain.cluster.founding.greeting import Greeting
from swapchain.cluster.host.roll_call import RollCall

_OPTIONS: Final = "set of options"  # in an `identity`


def other_options(own: Greeting, theirs: Greeting) -> RunOptions | None:
    """Those of a host that is up, and whose command differs in nothing else."""
    if {what for what, text in own.identity.items() if text != theirs.identity.get(what)} != {_OPTIONS}:
        return None
    options = json.decode(theirs.identity[_OPTIONS], type=RunOptions)
    return options if options.stay_up else None


def offered_options(roll: RollCall) -> RunOptions | None:
    """A host that is at work is right, or else the first. None if that one has this host's options."""
    offers = (one for one in roll.strangers.values() if other_options(roll.own, one))
    return other_options(
        roll.own, min((*roll.there(), *offers), key=lambda one: (not one.in_touch, one.rank))
    )
