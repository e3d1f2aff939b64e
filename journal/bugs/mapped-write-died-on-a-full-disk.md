# Nodes died of SIGBUS on a full disk that reserves no room

**Found by** a developer, who took the reserved room from the traces on a small tmpfs.

**How it showed.** Once the disk was full, nodes ended with "Bus error" and were restarted.

**Cause.** A file system that copies on write needs new room even for allocated blocks. A store to a mapped page has no way to fail but that signal.

**Fix.** A node handles SIGBUS. If the disk is full or failing, it waits as for any other write, and the kernel then repeats the store. If the store
was to its trace, a site answers its clients meanwhile. Any other SIGBUS, as from a file that was cut short, still ends the node.

**Cost.** None until the signal comes. A site that waits within SQLite's mapped file answers nobody until there is room.

**What is left.** No real btrfs was tried. The host's other processes, which use SQLite too, have no such handler.

**Tests.** `test_no_node_dies_on_a_full_disk_that_reserves_no_room` and the next in `tests/cluster/test_full_disk.py`.
