# How quick the gateway can be

## The problem

Outside clients got a quarter of the built-in clients' rate. The aim was 70%, and it was missed.

All figures are from `continental` at scale 0.125 with `--speed auto`, on four cores of a busy machine, built with -O1. One process kept so many single-pair requests open over the bare protocol,
on those same cores. Each is one run of 5 s in requests a wall second, and runs of one build differ by a third.

| | 100 `keep` | 1,000 `keep` | 1,000 `measure` |
|---|---|---|---|
| Built-in clients | 3,656 | 4,542 | 7,512 |
| Outside, before | 988, 1,090, 1,124 | 1,200, 1,820, 1,891 | 1,542, 1,654, 1,807 |
| One packet for a turn's events | 1,337 | 1,693 | 2,174 |
| And 256 commands a turn, not 16 | 882, 1,110, 1,184 | 1,787, 1,898, 2,096 | 2,127, 2,531, 2,920 |
| And the gateway compiled (not kept) | 960, 1,489 | 2,030, 2,150 | 2,962, 3,313 |

So `measure` requests gained half, and `keep` requests nothing that the noise does not hide.

Taking 256 in a row let one client's backlog overtake another's single command, and two tests of their order then failed now and then. So a turn is now 16 rounds of 16 commands for each client.

## Why compiling was not kept

We expected most from it. It took the interpreter's own loop from 16% of the sites' samples, at 1,000 requests, to 5% at 100, but the sites' CPU time fell by at most 7% against the relays'.
What is left is flat: 30% in the kernel, mostly for switching and for TCP, and 35% in Python's dictionaries and attributes, which compiled code needs for msgspec's messages too.
It may be worth a fifth for `measure` requests. Against that, its first run crashed every site on an annotation that mypy accepts, and a dozen tests of races patch the gateway's methods. The trial was one line in `setup.py`.

## The limit

The built-in clients cost 0.88 ms of CPU time for each of 1,000 open `keep` requests, everything included. 70% of their rate allows 1.26 ms, of which the outside program alone takes 0.25.
That leaves about 0.13 ms for fourteen lines of JSON, their packets, waking the sites, and the index, where we spend about 1 ms. Getting there needs a gateway that makes no Python object for a line.

## Attaching

A hello took three turns of its site: to accept, to read, and to answer. Each waits for the cluster's present. A hello has no time to be stamped with, so it is now answered as it is read.
Under the built-in load, the median of 15 attachments fell from 123 to 65 ms.

`history=False` skips the settled events. The `welcome` then gives the cursors, so that a reconnection neither repeats the past nor skips what came meanwhile.
