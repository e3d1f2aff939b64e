"""One chain at one node: link pairs, the swap at a relay, and the lease and commit at an end."""
