# A replacement machine with a new address never joined

An outside check of several machines replaced a lost machine by one with the same name and another address. Its host waited,
and then exited with "did not show up".

Each host looked the names up once, as it started, and answered heartbeats only at those addresses. Now it looks up the name of
each machine that is away once a second. The addresses are in shared memory, since the bridge and the mirror's client are
processes of their own. Answering at a heartbeat's source would have left those two with the old address.

The cost is one look-up a second for each absent machine. `tests/cluster/test_new_address.py` shows it. The keepers of a `run`
still look names up only once, and go on without such a machine.
