"""What a machine's folder holds, whatever its map says. `host/inventory.py` reads it from the files."""

from msgspec import Struct

from swapchain.cluster.map import Continuity, FaultSet, Fired, FolderKind, Map, Shard
from swapchain.conversion.records import OldRecords
from swapchain.formats.lineage import History, Lineage


class Inventory(Struct):
    lineage: Lineage = Lineage()  # the longest that its map or its ledgers know
    ends: dict[int, dict[int, int]] = {}  # by shard and node, the last time in its files
    confirmed: dict[int, int] = {}  # by site, the time of the last write that it has acted on
    acted: dict[int, int] = {}  # as `ends`, of the nodes that were serving
    faults: FaultSet = FaultSet()
    fired: list[Fired] = []  # by its logs
    logged: dict[int, set[int]] = {}  # by shard, the faults of which its log would show every firing
    old: OldRecords | None = None  # if no council has had the folder
    kind: FolderKind = "empty"
    mixed: bool = False  # a copy has been put back over files of a later history
    continuity: Continuity = Continuity()

    def is_given_up_by(self, map: Map) -> bool:
        may_be_beyond = bool(self.confirmed or self.acted) and map.lineage.length > self.lineage.length
        return map.lineage.has_parted_from(self.lineage) or (
            may_be_beyond and any(self._is_beyond(shard) for shard in map.shards)
        )

    def _is_beyond(self, shard: Shard) -> bool:
        """Whether it tells of something that the shard's next start went on without."""
        start = History(starts=shard.starts).start_after(self.lineage)
        return start is not None and any(
            self.confirmed.get(node, -1) > start.last_write or self.acted.get(node, -1) > start.origin
            for node in shard.nodes
        )
