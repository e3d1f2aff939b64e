"""Makes the writes of a machine's sites durable together, in one write log: see `storage/write_log.py`.

The `appender` and the `mover` are one process each on every machine. Sites reach them through `slots`.
With many sites, the mover forks a `crew` for each lap.
"""
