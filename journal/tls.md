# TLS from the run's key

**Problem.** Connections had a handshake and message tags of our own, and heartbeats another tag. Nobody else had checked
either, and nothing was encrypted. `swapchain host --key run.key` had to keep working, on Python 3.11 to 3.13.

| Option | Why not |
|---|---|
| TLS with a pre-shared key | The `ssl` module has it only from Python 3.13. |
| A certificate authority for each run | Without ssh, users would have to hand out more than one key file. |
| One Ed25519 certificate that every host derives from the key (chosen) | |

The certificate is valid from 1950 to 9999, so clocks do not matter. `ssl` loads a private key only from a path, so it is
given a file in memory. OpenSSL does not let one thread read a connection while another writes it, which the tunnel does.
So the socket does not block, and each call takes a lock.

Heartbeats stay datagrams. Over TLS, 100 hosts would keep 9,900 connections, and after a partition each would wait out TCP's
back-off just when news matters. `ssl` has no DTLS, so they are Fernet tokens. A host sends at most 200 a second: with 100
hosts on one machine, each spent 1.4% to 1.7% of a core on them, and none missed another.

A connection costs both sides together 9 ms of CPU time with OpenSSL 3.0, on a busy machine, and 3 ms with 3.6. The launcher
opened one to each host four times a second, so it now keeps them.
