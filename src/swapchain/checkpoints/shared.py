"""What every process makes for itself from the scenario, and no checkpoint needs to hold."""

from swapchain.checkpoints.objects import constants, fields_of, prepare
from swapchain.planning.planner import Planner


def shared_by(planner: Planner) -> dict[str, object]:
    """The planner's own tables are saved, since nodes tell the plans in them apart by identity."""
    prepare()
    parts = fields_of("planner", planner)
    helpers = {name: part for name, part in parts.items() if not isinstance(part, dict | list | set)}
    return constants() | helpers | fields_of("network", planner.network)
