# A frozen or cut-off host vouched for what it knew before

**Found by** outside checks on three real hosts. The [simulator of starts](../founding-in-the-simulator.md) then found the last two rows.

In each story, machine 0 is frozen or cut off, and the others take its nodes over and serve on. If its host is killed instead, all goes well, because a host that starts doubts its folder. One that lives on doubted nothing.

| How it showed | What the host believed | Fix |
|---|---|---|
| The other two lost their folders. A delivered request vanished, and nobody warned. | A holder vouches for its tip as long as its process lives. | An heir takes no vouching from an earlier era for proof, and the survivor warns too. |
| In the same story, a revoked token worked again. | It still had a leader, by a clock that leaves a freeze out. The new hosts took its word, and did not count the empty folders. | The leader counts the folders, whatever any host believes. Being in touch is timed from the last right to serve, on the clock of the rights, when the greeting is sent. |
| `token revoke` on the cut-off machine missed a token that had been added since. | Its map had all the tokens. | A host shows the command its map only while it has a right to serve. The proxy for teams already did that, and both now use `MapFeed.current`. |
| It was given `down`, and its next start stopped the serving cluster, with its own old summary. | The stopped map in its folder was the cluster's. | A stop counts only from a host that is ending just now, and only for hosts whose map still has the shards that it audited. |
| The voters were restored to an earlier state. The survivor got a right to serve from them, and used it with its own later map, in which a revoked token worked. | A leader has all that it has applied. It checked that only against what it had at its start. | It checks each right against what it had when it sent the report, and stops if the leader lacks that. |
| In the same story, it waited for a majority for ever. | Having been let in once, it could not be the odd one. | A host without a leader is turned away by a cluster at work on another history, as at a start. |

## The cause, and eras

The right to serve already gave a host's knowledge an age, but only the sites used it. And a right proves less than it seems to: it shows that the host has all that the council knows, which is not enough if the council has itself forgotten something.

The council can forget only at an election in which some majority of the voters has no sure host. Such an election now begins an *era*, which the log records. The leader's first decision in an era is a *review* of the voters' folders.
No host uses a right, or stores the map, until the map has been reviewed for the present era. So a survivor's old map is never served from, even for the moment between the election and the revocation.

| Option | Why not |
|---|---|
| Stop vouching whenever the right lapses | A right also lapses in an ordinary change of leader. The only holder that is left after two losses would then no longer be enough, and its heir would wait for ever. |
| Stop vouching in each new era, also for the choice of a tip | After the voters' rack has rebooted, shards elsewhere keep their epochs. Two later losses would then stall them. So the choice still takes any vouching, and only the warning depends on the era. |
| End the survivor's shards, so that an heir always judges them | Until they have ended they could fill the empty holders, which would make three witnesses. The survivor's own warning has no such race. |
| Give the roll call's count of folders a better clock | Each host would still decide on whatever it had heard by chance before the council met. That had needed three fields of the report and one of the map to settle who was right. |
| Have the election count the empty folders | A new council's members are all new, also when their folders are sound. And only the host knows whether its folder is a copy. |

**Cost.** If a voter is missing at the start of an era, the review waits until its right has run out, which takes 1.5 wall seconds. Shards that must restart wait as long anyway.
Two of three folders that are lost under a living host now revoke all tokens even if they are replaced within seconds, and bring a warning. That host cannot tell this from having been cut off.

**Looked at and left.** A backup needs simulated time to pass, which needs the holders, so a cut-off machine cannot make one. `drain` waits for a decision, which no old map has. `status` already leaves out a host that the others have gone on without.

**What is left.** The loss is announced by a warning, and `status --check` passes, [as for a machine that died earlier](a-start-from-a-machine-that-died-earlier.md). If the others had no majority without the cut-off machine and its wire heals while it is still ending, its `down` stops them too. They have then served nothing since the cut.

**Tests.** `tests/cluster/test_stale_hosts.py` has real hosts. `tests/council/test_starts.py` draws such stories, and takes each rule out in turn.
