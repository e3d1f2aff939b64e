"""The faults that a shard carries out or notices, and its log of them."""
