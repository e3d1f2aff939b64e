"""Makes the gateway and the client's inbox run from their source, since compiled code would not notice a patch.

The rest stays compiled. Other processes run this file's text too, so it imports nothing of the tests.
"""

import sys
from importlib.machinery import FileFinder, SourceFileLoader

GATEWAY, INBOX = "swapchain.gateway", "swapchain.client.inbox"


class SourceFinder:
    @staticmethod
    def find_spec(name, path, target=None):
        if name.startswith(f"{GATEWAY}.") or name == INBOX:
            return FileFinder(path[0], (SourceFileLoader, [".py"])).find_spec(name)
        return None


def is_named_in(code):
    """The gateway has the protocol's limits compiled into it."""
    return any(name in code for name in (GATEWAY, INBOX, "swapchain.client_protocol"))


def prefer_source():
    sys.meta_path.insert(0, SourceFinder)
