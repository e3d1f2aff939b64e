# A hiccup moved all copies of a ledger into one zone

**Found by.** An outside check of the zones. Reading found the rest: that a machine was avoided for ever longer, and that resting machines could leave a checkpoint in one zone. A trial on real machines had seen a zone that came back empty take 107 wall seconds to be whole.

**How it showed.** Five hosts were in zones of three, one and one. The large zone's uplink dropped packets for a second. Its owners then listed only their own zone, the others deleted their copies, and the loss of that zone lost every request.

**Cause.** An owner avoided a holder that had been silent, for 15 seconds and then twice as long each time, and `choose` put that doubt before the zone. The 107 seconds are very probably 15, 30 and 60 of that, for a machine that was slow to answer while it started. We did not repeat that trial.
The long pauses were there because each new try dropped a sound holder first, and so held up all writes if it failed.

**Fix.** Three rules.

- `choose` gives a group's last place to another zone if the group has only one so far, whatever the doubts. So an owner keeps calling the other zones until one answers, or the council finds them lost or not fit.
- A machine in a better zone is first sent the batches *on trial*, and no write waits for it. It takes a holder's place once its copy is whole. If it was silent before, it must also keep up for 2 seconds, which doubles up to a minute and is forgotten after eight.
- While a list lies in one zone, because the council has lost all others, the former holders outside it keep their copies.

A reader of the change saw that a full socket to a machine on trial could still hold up every write. Such a trial now begins again.
A machine that fetches copies on trial is not listed, so its own host says that its waits must not count as slowness.
Under `run`, a machine rests only if those that work on are not all in one zone.

| Option | Why not |
|---|---|
| Only keep the old copies | Writes that are confirmed after the hiccup would still be in one zone. |
| Rank the zone above every doubt | With one machine in the third zone, its silence would stop the writes although two zones have them. |
| Shorter pauses between tries | Each try that fails stops the shard's writes for a second or more, and with them the cluster's time. |

**Cost.** If every machine outside the owner's zone is silent, its writes wait for the council: 1.5 wall seconds for lost machines, some more for a broken wire, and 10 for a hanging disk. Before, they went on in one zone after a second. During a trial, each batch goes to three holders.

**Test.** `test_no_hiccup_brings_all_copies_into_one_zone`, the two before it and the one after it, in `tests/cluster/test_zones.py`. `test_no_machine_rests_if_all_copies_of_a_checkpoint_would_then_be_in_one_zone` in `tests/cluster/test_deciding.py`.
