"""A backup is the folder that one machine would have left, had it run all nodes and been stopped at one simulated time.

`snapshot` puts that folder together from the hosts of a cluster that goes on serving, and `archive` makes it one file.
`spreading` lets several machines go on from it. journal/backups.md has the reasons.
"""
