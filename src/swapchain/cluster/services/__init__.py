"""What a host does for the other machines, whether or not it has a shard."""
