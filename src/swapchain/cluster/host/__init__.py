"""The host: one process on each machine, which starts and watches all the others."""
