"""The `sim` engine: the whole network in one process."""
