"""Simulated time on one machine: how far each node may go, and how far the host lets them all."""
