"""Sockets: a node's inbox and its datagrams, and the TLS connections between machines."""
