"""Keeps a copy of a machine's disks on another machine."""
