"""The audit of a run. A host's child processes run it, each on the machine that has the traces."""
