"""Simulated time on one machine. Nodes and the bridge run `bounds`, and the host runs `timekeeper`."""
