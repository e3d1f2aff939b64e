"""Keeps the classical links between neighbours usable: repairs loss, and finds out when a link is down."""
