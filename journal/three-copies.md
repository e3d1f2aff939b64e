# Three copies of each write: the protocol, before its code

**State.** This is a design, checked in `models/copies.pml`. Nothing in `src/` follows it yet. It builds on [the council](council.md).

**Problem.** Under `up`, a write is on its own machine and on one mirror. Five of the ten ways to lose two of five machines therefore stall, and lose
ledgers if neither machine returns. [A holder that restarts](bugs/restarted-holder.md) also blocks a takeover, since it may have an old folder.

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

## The protocol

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

## What follows for the code

- **Only the owner changes its list.** For a join or a drain, the leader can only put a wish in the map, which the owner carries out.
- **A copy is not always a set of site files that is ready to start from.** A newcomer's mover cannot move a write into a file that lacks the earlier ones, so its
  laps must wait for the fill. The write log has only two, so a long fill needs a place for more, or it stalls the owner.
- **A write's number must never fall.** A wipe or a rollback shortens a site's file, so it must be a numbered write in that site's own series. Sites choose their tips
  apart, so the record that a fault has fired belongs in the same write. A record in the shard's log could be parted from it.
- **The clock mark** is one more series of the shard. When a shard is split, each heir reads the same tip, and carries it into its own series.
- **An old folder stays old for longer here** than for the council: until its copies are whole again, not just until it is sure. `status` should show that.
- **A restarted holder holds up confirmations** until it is `current`, so the owner should treat its refusal as silence, and replace it after the same second.

## What is still open

- The model always lists three machines, and lets a lost one come back empty. A list of two or one, for want of machines, follows the same rules but bears fewer losses. It is not modelled.
- It takes an owner's asking and the council's decision as one step, so it does not cover a second request for the same version.
- It has one site, so it does not cover splitting and merging shards. The listed machines must keep a split shard's copies until every part has its own list.
- If every listed machine answers and none has a tip, more was lost than the aim allows. The heir must then say so, as today, and take the best of the former holders.
- After two losses and a restart of the third machine, the heir waits until empty hosts answer in the places of the lost ones. One restarted copy cannot be told from an old one.
- The bounds are small: see [the models' page](../models/README.md#the-council-and-the-copies). The first tries, with four machines and any of them failing or inheriting, passed a million states
  in seconds and were not run to the end. So the tests use five sets of bounds, each aimed at some of the rules.
- What the third copy costs is not measured. Each confirmation waits for the slowest of three syncs in place of two.

## Weighed on paper

| Option | Why not |
|---|---|
| Confirm on two of three | Those two may be the ones that are lost. Spin finds that at once. |
| List a newcomer only once it is whole, and confirm nothing until then | It needs no pieces, but the site stands still while its whole file is copied. |
| The same, but confirm on the two others meanwhile | Those writes have two copies, so two losses lose them. |
| Put the writes in the council's log | Every write of every machine would pass through one leader. |
| Name each holder's life in the map, in place of vouching | It costs a decision for each shard whenever a holder restarts, and shows no more. |
