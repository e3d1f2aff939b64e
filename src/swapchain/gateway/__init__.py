"""An endpoint's server for outside clients: JSON lines, served inside the node's process.

`reception` admits and greets them, `server` gives them turns, and `commands` carries each command out. `listener` hears
from the site, and `events` tells the clients. Only `sockets` knows what carries the lines.
"""
