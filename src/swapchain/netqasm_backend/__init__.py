"""Runs NetQASM applications as outside clients. It needs the `netqasm` extra, so nothing else imports it."""
