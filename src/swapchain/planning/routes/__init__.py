"""Paths through the network, for pairs and for messages."""
