"""Whole nodes: a relay and an endpoint, made of the other packages."""
