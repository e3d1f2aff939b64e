"""A *shard*: a fixed set of nodes on one machine, and the process that advances their time and supervises them."""
