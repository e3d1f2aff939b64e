# Joining and leaving: a takeover that is planned

This builds on [`up` on the council](up-on-the-council.md) and [three copies](three-copies.md).

**Problem.** A cluster had the machines of its hosts file for life. A host that got SIGTERM just ended its nodes, so its sites were silent for `--take-over-after` and a start,
and it came back as a spare with no work. Its traces stayed behind, so a machine that left for good failed every later audit. It also exited half a second after its nodes,
whether or not the council had heard of its signal.

## The design

A node's state cannot move: under `up` it has clients' sockets and no checkpoint. So a move is a crash and a restart, and the only question is how little lies between them.
A handover adds no state to a shard. It goes `ending`, `away` and `starting`, as a shard does that is sent away, so the rule that no node serves twice needed no new argument.

None of the losers was built.

| Question | Chosen | Weighed against it |
|---|---|---|
| When do the ledgers move? | Before. The map names the heirs, and the owner makes them its holders. | An heir can fetch as it starts, but its sites are silent meanwhile, and a ledger only grows. |
| When do the traces move? | Afterwards, to `kept/` on an heir's host. That host then answers the audit as the old one would have. | Joining them to the heir's traces cannot be done while its nodes write, and before that it would lengthen the silence. |
| Does SIGTERM hand over at once? | No, after the 5 s in which the others may get the signal too. The sites serve meanwhile. | Hosts that are all being stopped would pass shards to each other, and some would miss the audit. |
| How many shards move at once? | One. | A host has one process loaded ahead, and each start makes all machines hurry. |
| Whose nodes does a new machine get? | The busiest machine's excess, but at least a quarter of a share at a time. Whole shards go first. | A new placement would restart every node. An even slice from each of 40 machines would too, since both parts of a split shard start again. |
| Are split shards merged? | No. After ten rolling restarts of five machines, the decisions' test has at most 12 shards. | A merged shard would have several lists of copies to fence, and several histories. |
| Is a rank used again? | No. So the list of machines only grows, and any two copies of it merge with no version. | Ranks are in folders' names, lists of copies and the council's seats. |
| When is a machine drained? | Once its host has exited and the council has dropped its vote. Drains take turns. | Three of five that left together would take the quorum with them. Unseating a live voter would have needed a new rule in the council. |

A host's identity still covers only the hosts file. So the machines of that file start with the command that they always had, and learn of the others from their folders or from any greeting.

## The silence

The aim was 2 wall seconds at most. These are runs of `benchmarks/rolling_restart.py` with `demo`, and give each site's longest silence. Every request was delivered, and every audit was clean.

| | Median site, s | Worst site, s |
|---|---|---|
| 361a3822, on four busy cores with `-O1` | 4.2 | 6.7 |
| 361a3822, on 32 idle cores | 1.1, 1.2, 1.0 | 2.7, 1.7, 1.2 |
| 74275cd4, on the same | 1.0, 0.9, 1.0 | 1.5, 2.4, 1.5 |

On the busy cores, the council's steps from `ending` to `starting` took 0.1 s, and the heir's start 1.4 s. The other 2 s went by after it served, while the machines hurried at a speed of only 0.15.
A host that had just come back took 2.8 s for that start, since its next process was still loading. So a shard now ends only once its heirs have one loaded, and that start took 1.7 s. Each of those is one handover.
On idle cores the gain is within the noise. We have not found why one run in three still passes 2 s there. A guess is that the leader exits while an heir still needs its census.

## What went wrong

- **`status` did not see a new machine.** A host's answer is built from its shards', which dropped the list of machines. Commands at a host's folder hid that, since the host writes the list there. Only the test with a launcher showed it.
- **The tables had 117 requests twice,** once in several runs of a test. A handover had cut a round of the live audit short, after the old shard had written its rows. Its heirs wrote them again, under other numbers. Any takeover could do that.
  The old host cannot tell whether its last round counted, so it cannot delete them. An heir's first round now leaves a note that voids them.
- **A round could lose a drained machine's traces.** It began as soon as the heirs served, and fetched from the old host, which exits once the new one has them. No round runs now while a machine is leaving.
- **A new council waited for a drained machine's copies.** The founding still added the machines on which an earlier release kept its mirrors.

## What stays

An earlier shard's results and fault log are kept for good, and a machine that leaves passes them on. [The rest is freed](bugs/earlier-shards-filled-the-disk.md).

## A newcomer with one node

A machine that joined the witness's network once got 1 of its 21 nodes. Shares go by load, and a busy site there weighs as much as three relays, or half the share of one machine in five.
In so small a network the rule is content with half a share, since each further part is another shard for good. So one site can be enough, though we did not meet that case again.

We played the rule for three to five machines, after up to 11 rolling restarts. The newcomer got 0.7 to 1.2 of its share in four of the witness's networks and in `demo`, and 0.9 to 1.3 in `continental`. We left it as it is.
