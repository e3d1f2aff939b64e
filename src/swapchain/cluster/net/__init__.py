"""Sockets: the inboxes that nodes and the bridge use, and the TLS connections between hosts, mirrors and commands."""
