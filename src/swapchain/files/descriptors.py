"""How many files a process may have open."""

import resource


def allow_most_files() -> None:
    """The usual limit, 1,024, is there only for programs that use `select`."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
