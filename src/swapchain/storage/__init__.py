"""The files that hold ledgers and traces."""
