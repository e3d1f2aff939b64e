# Teams and clients elsewhere

## The problem

A client had to run on one of the cluster's machines, as its owner. It could then name any application, and so read and cancel anybody's requests.
A site's port and token change at each start, so there was also nothing lasting to give to a colleague.

## The design

Each host that has `--listen` runs a *proxy*. It ends TLS, looks the token up, renames the application to `TEAM:APP`, puts the token's limits into the hello,
and then carries bytes to the site's own socket, or to its host's tunnel. Only this design was built. The alternatives below were argued, not measured.

| Question | Choice | Instead of, and why |
|---|---|---|
| What keeps teams apart? | The application's name. | A check of each command. Sites already keep applications' requests, histories, pairs, qubits and messages apart, so a new command cannot forget to. |
| Who counts connections? | The site. | The proxy, which sees only its own, so five hosts would give five times the limit. Teams do not count towards the owner's 64 either. |
| Who checks priorities? | The site. | The proxy, which would have to parse every line, and exactly as the site does. |
| Where does TLS end? | In a process of its own. | The site or the host. A handshake there holds up simulated time or the council. |
| Where are the tokens? | In the council's map, as SHA-256. | A file on each host. The map is already copied, given to a machine that joins, and found again after a restart. |
| How does a client know the cluster? | The token begins with the certificate's hash. | An authority, which needs names and renewals, or trust on first use, which gives the token to whoever answers first. |
| Which key? | One of its own, in the map. | The hosts' key, which is new at each `up` on one machine and after a restore. The price is that the map's files and a backup hold a secret, so only the owner may read them. |

Tokens only ever get added or revoked, and the first key stays. So a host repeats a change until the map has it, and a late report undoes nothing.
That is also why limits belong to a token: changing a team's would need an order among changes.

## What the simple version would have got wrong

- **A host that is cut off misses a revocation.** Its proxy therefore passes nothing while its right to serve has run out. It holds the bytes and does not close, or every election would cost the clients their qubits.
  `revoke` returns once each host that may still serve has the new map.
- **A connection through a frozen machine stays open for ever**, since its kernel answers keep-alives. A team at its limit would then be locked out by the very failure that it should survive.
  So a client has a random name, and may replace its own connection. With a limit of one and the host stopped by SIGSTOP, two clients were answered again after 6.7 s.
- **A client that stays connected would never hear of a new host.** A line of the proxy's own would upset lockstep, which counts lines. The list goes into the next `pong`.
- **A team can make up application names**, each with a new budget for holding the clock. So it has one budget.
- **The order of connections.** A site promises that a closed connection's submit never follows a later cancel. The proxy keeps the tunnel's rule: no command passes until the client's kernel has acknowledged the welcome.

Two mistakes showed only in trials. The backup builds its map field by field, and at first left the tokens out.
And with one host frozen, `revoke` took 23 s, since each of its four rounds waited for that host. It now asks only those that answered the first.

## What it costs

`benchmarks/remote_clients.py aspen beech` on `demo` with no load, compiled with -O1, over loopback. The ways took turns, three times each.
The four cores were shared with other tests, most heavily in the last two rows, so only neighbouring rows compare.

| Way | Connect, ms | Median `ask`, ms | Requests a second, one at a time | With 100 at once | History, 1,000 events a second |
|---|---|---|---|---|---|
| One machine: the folder | 3, 4, 6 | 0.34, 0.42, 0.46 | 53, 48, 54 | 1,095, 1,412, 1,183 | 20, 23, 17 |
| One machine: `--listen` | 27, 12, 17 | 0.79, 0.54, 0.56 | 43, 56, 44 | 895, 900, 910 | 14, 17, 15 |
| Three: the folder of the site's machine | 14, 14, 8 | 4.4, 3.9, 4.5 | 55, 24, 20 | 1,031, 497, 383 | 10, 11, 10 |
| Three: another machine's `--listen` | 52, 46, 78 | 8.5, 7.4, 7.2 | 20, 20, 27 | 384, 356, 500 | 7, 9, 13 |

So on one machine the proxy adds 0.1 to 0.5 ms to a call, and takes about a quarter off a busy client's rate where cores are short. Through another machine a call passes three relays,
and takes nearly twice as long. A welcome lists the site's own machine first, so a client that reconnects goes there. No real network was measured.

## Limits

Teams share the network's memories and its clock. The limits keep colleagues from each other's requests and connections, but a team can still slow the cluster, as with many purified requests.
A restore brings back the tokens as they were at the backup, since nothing in it can know of a later revocation.
