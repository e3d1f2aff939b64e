# A start must prove that it continues the last, or the numbers jump

**Problem.** [We had made the numbers jump at `restore`](numbers-after-a-restore.md), and filed copies and snapshots as limits. The second promise has no such exception.
A snapshot has every byte and time stamp of its original, so nothing inside the folder can tell.

## What proves a start

| Option | Judgement |
|---|---|
| Jump at every start | Simple and safe, but `down` and `up` would no longer count on. |
| Jump after every unclean stop | It misses a snapshot of a stopped cluster, and jumps after each `kill -9`. |
| The mount's identity | ZFS goes back without a new mount. |
| The clock's mark, noted outside the folder | It is two wall seconds ahead, so it misses what was confirmed just after a snapshot. |
| A note in the user's home | A snapshot of the whole machine takes it back too. |
| **Each site's last write, noted in `/dev/shm`, and the boot's identity** | Chosen. Memory is the one place that no disk's snapshot has. A reboot leaves no proof, and so makes a jump. |

None of the losers was built. The signs of a copy, which the hosts had already, also count against a folder.
At first only the sites kept notes. An outside check then put back the live snapshots of three machines, of which only one had sites that had written since, and nothing jumped. So holders keep notes too, and any two machines in doubt make the jump.
We also let missing notes pass within one boot, so that an upgrade would not jump. The same check showed that a snapshot then passes in any new container. Now a site leaves a sign in its folder that it keeps notes, and a folder with that sign needs them.

## Who decides

We had thought that the hosts could not agree on a time between the old stamps and the new. But the council's review already comes before any node starts, and already asks whether most voters have old folders.
It now takes the latest mark of any folder or held copy as that time, and no shard starts before it. The times in the files count too, but not those that only damage can give: a trace full of junk had sent the clock past its end. If any host has stayed up, nothing jumps, since it brings the others up to date.
Our first rule asked only whether a shard still ran. But a host without one may hold a later history than any folder that reports its time, and a jump at too early a time would rename pairs that clients know.

We also considered a jump for each ledger, in its `Epoch`. That needs no agreement, but each site would have to keep its doubt through crashes and takeovers until every peer had answered.

## Which number

It is the wall time of the start, so a restored folder may wait. A machine also notes the last jump of each run in its memory, and makes the next one 10^10 greater at least.
That covers two folders that start together, and a clock that was set back. Where the clock is behind the folder's own last jump, the same distance is kept from that.

## What stays

- Two histories on different machines know nothing of each other. They share positions or cursors if the one's count reaches the other's jump, which is a million for each second between their clocks' readings. Their identities still differ.
- A snapshot that has the machine's memory too cannot be noticed by anything on that machine.
- Only `restore` looks for verdicts that were on one disk. A snapshot of a live cluster may have some too, which keep their numbers.
