"""Keeps a copy of a machine's disks on another machine.

The write log's appender runs `client`, a process of its own runs `server`, and a host that starts runs `restore`.
"""
