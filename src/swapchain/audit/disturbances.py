"""What, other than a bug, can leave work unfinished: loss, lateness and faults."""

from swapchain.audit.world import World


def message_trouble(world: World) -> str:
    """Why any message of the run may have been lost or late, in words. Empty if none was."""
    facts = world.facts
    if world.scenario.channel.loss:
        return "the channel loses messages"
    if world.header.engine == "sim":
        return ""  # only a logged pause makes a message late there
    if facts is None or facts.late_messages:
        return "the machine handled messages late"
    return "the network between the machines may have lost messages" if facts.machines > 1 else ""


def drain_trouble(world: World) -> str:
    """Why the drain may have given up on two sites that could still reach each other. Empty if it had no cause."""
    if any(event.do == "slow" for event in world.lasting):
        return "a link was still slowed"
    if any(event.fault < 0 for event in world.faults):
        return "nodes really crashed or stopped"
    return message_trouble(world)
