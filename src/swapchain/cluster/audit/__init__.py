"""The processes that audit a run, each on the machine that has the traces."""
