"""The bridge: one process in each shard, which carries its links to the other shards."""
