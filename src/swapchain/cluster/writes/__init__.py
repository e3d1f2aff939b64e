"""How the writes of a machine's sites become durable together, in one write log: see `storage/write_log.py`."""
