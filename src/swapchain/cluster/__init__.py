"""The `run` engine: a launcher, one host process for each machine, and one process for each node.

The launcher runs `launcher`. A host starts in `__main__`, and its children inherit its `host_context`.
"""
