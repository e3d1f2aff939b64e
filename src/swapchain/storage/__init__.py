"""The files that hold ledgers: each site's SQLite file, and a machine's write log."""
