"""The processes that a shard forks, and its dealings with each kind."""
