"""The bridge: one process on each machine, which carries its links to the other machines."""
