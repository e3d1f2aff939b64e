# A replacement with a new address never joined a `run`

**Found by** an outside check, under `up`. That fix left out the keepers.

**Cause.** A keeper looked each name up once.

**Fix.** Keepers use the hosts' `AddressBook`, which looks up the machines that are away. A keeper can now also start while a lost machine's name is gone.

**Test.** The last in `tests/cluster/test_new_address.py`.
