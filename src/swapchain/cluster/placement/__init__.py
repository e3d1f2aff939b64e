"""Decides which machine runs each node. Hosts do this together, before they start any."""
