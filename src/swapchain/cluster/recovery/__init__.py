"""Copies each machine's part of a checkpoint to two others, and puts a checkpoint back in place on any machines."""
