# Each takeover left descriptors open

An outside check counted a host's memory files and events after each of three takeovers, and they grew. The host executes
itself again, and both kinds were made without close-on-exec. Now they have it, and only the file with the handover is
inherited. It costs nothing. `tests/cluster/test_partial_cuts.py` checks the flags of a host that has been through a takeover.
