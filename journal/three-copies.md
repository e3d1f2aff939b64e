# Three copies of each write

It is built in `cluster/copies/`, on [the council](council.md). It replaces [mirrors](mirrors.md) and [reservations](majority.md).

**Problem.** Under `up`, a write was on its own machine and on one mirror. Five of the ten ways to lose two of five machines therefore stalled, and lost
ledgers if neither machine returned. [A holder that restarts](bugs/restarted-holder.md) also blocked a takeover, since it may have an old folder.

**Aim.** Nothing that was confirmed is lost while at most two folders are lost or old, and at most one of those is old. The count starts again once
three whole copies are listed. Two losses must also leave an heir that can start without waiting for anybody.

## The first plan, and what was wrong with it

The first plan was this. A write is confirmed when all listed copies have synced it. When a holder is silent, the council lists another, which syncs new
writes at once and fetches the older ones meanwhile. An heir fences the copies, and takes the latest listed one, by epoch and then by length.

Spin confirms its main rules. But each row here is a counterexample, or was the reason for a rule that has one.

| The plan | What goes wrong | Switch |
|---|---|---|
| The heir takes one listed copy | A slow holder is replaced, and then the owner and the other holder are lost. The old holder has the early writes and the new one the late ones. Neither copy is whole, though nothing is lost. | `WHOLE_COPIES_ONLY` |
| The council lists a holder, and then it is sent writes | The other two are lost in between. The new holder has nothing, and nobody can tell that from an emptied folder. | `LIST_BEFORE_SENDING` |
| It leaves open how a new epoch begins on a copy | If the heir only says where its log ends, the last write may be one that was never confirmed, and that only the heir had. With the heir lost, the next waits for it for ever. | `TIP_WITHOUT_WRITE` |
| The old holder keeps its copy "until then" | A machine that judges that by an old map drops the copy that it has just been sent as a newcomer. | `DROP_BY_ANY_MAP` |
| The heir needs "two copies" | An empty folder's answer must not count as one. | `COUNT_THE_EMPTY` |
| A holder vouches once "the owner has checked it" | A message for its earlier life must not count as that check. | `LATE_WRITE_COUNTS` |

One idea mends the first three. **Trust is needed only to find where the log ends.** Each write names the one before it, so the rest can be fetched from anybody,
in pieces, and checks itself. Then starting an epoch, replacing a holder, checking a restarted holder and an ordinary write are all one message.

## The protocol, as it was modelled

It is per site. A shard sends the writes of all its sites together, and they share one list.

**A write** is named by its epoch and its number, and names the write before it. A site has one under way at most, as `writes/slots.py` already
ensures, so only its last write can be unconfirmed.

**A copy** has some writes, a *tip* and a version. The tip is the last write that an owner has sent it, with that owner's epoch. The version is that of the list
which the sender knew. In memory, a holder also notes whether it has been sent its tip in this life. If so, it *vouches* for it.

**The map** has each shard's epoch, its owner, its *list* of three machines with the owner among them, the list's version, and the *former* holders.

| Step | Rule | Without it |
|---|---|---|
| Send | The owner sends its last write, whole, on a connection to the holder's present life. Each new connection begins with that. | `TIP_WITHOUT_WRITE`, `LATE_WRITE_COUNTS` |
| Accept | A holder refuses an epoch below the highest that it knows. After a start it accepts nothing until its `Member` is `current`. It syncs the write as its tip, and drops writes that are not before it. | `ACCEPT_BEFORE_CURRENT` |
| Confirm | Every listed machine has acknowledged the last write. | `CONFIRM_ON_TWO` |
| Change the list | The owner picks the new list, and has each machine on it acknowledge the last write. Then it asks in its report, naming its epoch and the version. | `LIST_BEFORE_SENDING`, `LIST_WITHOUT_COUNCIL` |
| | It confirms nothing from then until the map has a later version. It may ask for another list meanwhile. | `CONFIRM_WHILE_ASKING` |
| | The leader agrees only if that epoch and version are the map's. Those that leave the list become former holders. | `ANY_EPOCH_MAY_LIST` |
| | The owner forgets the acknowledgements of those that are not on the new list. | `KEEP_OLD_ACKS` |
| Fill | A listed holder fetches the writes before its tip. When the owner reports all three whole, for this version, the leader clears the former holders. | `DROP_AT_ONCE` |
| Drop | A machine drops its copy if its map has it neither listed nor former, and has a later version than the copy. | `DROP_BY_ANY_MAP` |
| Assign | The leader raises the epoch and names the heir. **It leaves the list as it is.** | As `LIST_BEFORE_SENDING` |
| Fence | The heir asks the listed machines for their tips, naming its epoch. Each refuses lower epochs before it answers. | `NO_FENCE` |
| Choose | It needs one tip that is vouched for, or two tips, or an answer from every listed machine. | `TRUST_ONE_RESTARTED`, `COUNT_THE_EMPTY` |
| | It takes the latest, by the tip's epoch and then by its number. | `LONGEST_WINS` |
| Start | It fetches the writes up to there from listed and former holders. Then it changes the list as above, even to the same machines, and only then serves. | `WHOLE_COPIES_ONLY` |

Every start of a shard is a new epoch, also on its own machine. Otherwise two different writes could have one name.

The fence needs no disk: a holder that restarts learns the epoch from the council. So a takeover costs two decisions, `Assign` and the new list, and one synced
round trip between them. An idle council of five decides in about 20 ms.

## What changed in the building

| Question | Built | In place of |
|---|---|---|
| What names a write? | Its number and its simulated time. An heir starts after the confirmed clock mark, so no time is used twice. | Epochs in every write and file. The files' format did not have to change. |
| How does a holder learn of the fence? | From its own map. It takes batches only from the map's epoch, and answers an heir only once its map has that heir. | A fence that the heir sends. That is a second thing to keep through restarts, and saves at most one report's time, 0.25 s. |
| Where is the owner's copy? | It is the shard's own `disks/`, which the host reads for heirs. The appender looks at the map before each confirmation, which fences that copy too. | A holder on the owner's machine as well. That needs less code, but four syncs and four movers. |
| A rollback | One write at the fault's time, after the last that stays. Tips are ordered by time, so a number may fall. Writes that come back from before an earlier wipe are merged into that one. | A record that every reader of the write log must apply. We had thought that numbers must never fall. |
| The record that a wipe has fired | That write's time. An heir repeats a wipe only if the site's last write is earlier. | A list of faults in the write. |
| The clock mark | A field of the batch. The heir takes the highest that it hears, since too high a mark only skips time. | A series with its own order. |
| A long fill | The holder's laps are freed as ever. Writes that their file cannot take yet go into side files. | More laps, or memory. |
| A new epoch's first message | Each site's last write is put into its slot as if it were under way. The site's start already waits for that. | A separate state in the sender and in each site. |
| A damaged file under a running shard | The slot names the site's last write, so the file is fetched up to there, with no choice among tips. | A takeover of one site. |
| Where does the holder run? | In threads of the host, so it has the host's life. | A process, whose own death would end its vouching. |

**A rollback has two more rules**, which the model lacks. It may never be confirmed, and an heir may go on without it. So a holder keeps its tip out of the file until another
write follows, and an owner also serves what its rollback has set aside.

## How it is checked

`tests/copies/simulator.py` drives the real rules on two to six machines, with restarts, pauses, cut wires, late batches, killed appenders, rollbacks, splits, and old and empty folders.
Its council assigns and misjudges machines at random. A calm follows, in which every site must confirm again and all copies become whole. At commit 7334ebbd, 20,000 schedules with 168,115 confirmed writes, 16,029 old folders and 11,697 empty ones showed no failure.

Twenty rules are each taken out in turn. The first 2,000 schedules catch eleven. Five more were caught only 1 to 5 times in 6,000, and four never, so those nine have stories.
`tests/copies/test_copies_on_disk.py` has real files and sockets. `benchmarks/three_losses.py` has five real hosts: it loses two with their disks, and then a third.
On `generate grid --rows 8 --columns 2 --clients 32`, all ten pairs were lost at once, and nine of them 1.5 to 10 s apart, in 22 runs. None lost a request, stalled or broke a promise. All sites served 5.5 to 6.9 s after the second loss
while two such clusters shared four cores, and up to 19 s after it with three. That overload also had sound machines taken over, since a bridge then missed its neighbour after only 2 s.

## What it costs

These are requests delivered per wall second, for `generate continental --scale 0.2` over 4.5 simulated seconds. Four compiled hosts had one core each, on a very busy machine, so the runs differ by a tenth.

| | The mirror, at df732b1 | Three copies, at fa951095 |
|---|---|---|
| `run` | 2,505 | 2,719; 2,487 |
| `up --speed auto`, with batches at most 4 ms apart on busy cores | 1,521 | 1,191; 1,302 |
| The same in turn, with at most 12 ms for three copies, as it now is | 1,415; 1,332; 1,515 | 1,358; 1,500; 1,199 |

So `up` is about 5% slower than with the mirror, which is within the noise, and has about half of `run`'s speed on such small hosts. The longer wait took the processor time of appenders and hosts from 99% of the nodes' to 76%.
With 16 ms it was 72%. Waiting also while a core is idle gave 75%, and a lower rate. A batch costs about the same however many writes it has, so hosts with more cores should lose less. That is not measured, and nor is a real network.

Large ledgers were tried in the rig of `test_copies_on_disk.py`, with two sites of 1 GB of random bytes each. All holders shared one process there, on a busy machine. Each figure is one run.

| | Wall seconds |
|---|---|
| Filling a newcomer from the other holder | 58. The 4,913 writes meanwhile took 4.8 ms in the median, and 94 at most. |
| An heir that fetches from its own host, with every pack checked | 32 |
| An heir that copies its own host's files page by page, as it now does | 4.2, before the site's own check |

## What went wrong

- **An old folder was told by its mark.** But the mark also falls, when time stands still, and a holder that is cut off keeps the higher one. A sound folder's traces were then called cut short. It is now told by its epoch and its writes.
- **A copy was deleted once the map no longer wanted it.** That is right within the aim. But an operator may give three machines up, and then find one's folder. Its ledgers were the only ones, and its host deleted them. A copy is now
  kept in `damaged/` unless another machine has its writes. We found that in reading, since the simulator stays within the aim.
- **The simulator's first failures were its own.** It began the count of losses again when the owner reported whole copies, though a holder had been emptied since. `status` can be stale in the same way, for a moment.
- **A slow disk would have been replaced for ever**, with a fixed second of patience. Each silence now doubles that, up to 8 s.
- **The first build was slower than the mirror**, by a fifth on hosts of one core. We had counted syncs and round trips, but the cost was the cores' time: about 1.7 ms for each batch on three machines, and a batch had two writes.

## What is still open

- The Spin model has one site, lists of three and no rollback. The simulator covers the rest, but only by chance. Its bounds are on [the models' page](../models/README.md#the-council-and-the-copies).
- After two losses and a restart of the third machine, the heir waits until empty hosts answer in the places of the lost ones. One restarted copy cannot be told from an old one.
  The heir then [says what it has had to trust](bugs/one-old-copy-passed-for-the-last.md).
- Shards with different lists cannot be merged.
- Two owners' batches are synced one after the other on their holder. Sharing a sync, and moving the holder's loop into compiled code, are the next things to try for speed.

## Weighed on paper

| Option | Why not |
|---|---|
| Confirm on two of three | Those two may be the ones that are lost. Spin finds that at once. |
| List a newcomer only once it is whole, and confirm nothing until then | It needs no pieces, but the site stands still while its whole file is copied. |
| The same, but confirm on the two others meanwhile | Those writes have two copies, so two losses lose them. |
| Put the writes in the council's log | Every write of every machine would pass through one leader. |
| Name each holder's life in the map, in place of vouching | It costs a decision for each shard whenever a holder restarts, and shows no more. |
