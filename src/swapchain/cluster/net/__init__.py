"""Sockets: the inboxes that nodes and the bridge use, and the TLS connections between hosts, shards and commands."""
