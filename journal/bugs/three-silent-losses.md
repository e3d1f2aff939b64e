# The loss of both copies went unannounced in four ways

**Found by** reading the rules by which a folder is found to be old. Each case was then shown on three real hosts: the ledger's
machine came back empty, confirmed requests were gone, and neither the log nor `status` said so.

| Case | Cause | Fix |
|---|---|---|
| An older `mirrors.db` in a stopped host's folder | The last mirrored write was known only in memory. | It is also noted in `last-mirrored`. |
| A stopped host had lost `disks/` and `traces/` | The notes of the last writes went with the files. | The reservation says how much the disks held. |
| The mirror had moved, and both machines that knew were emptied | The third believed its own stale record. | A record is `uncertain` if the machines that may have forgotten it are a majority. |
| The holder went back to a recent block-level snapshot | Its reservation changed only every two seconds. | It is renewed after each write. |

`LastWrite.read` also took an I/O error for "no write", which made any disk pass. It now raises.

**Cost.** Each machine syncs up to 20 more small writes a second under load. After two folders of three are lost at once, a loss is
announced for both, even if the third machine had one's newest mirror. Nobody can tell.

**What is left.** A snapshot from after the last reservation that a surviving machine has recorded. Every folder and every
machine is then exactly as after a power cut at that moment, so no rule can tell the two apart. Only a third machine's word on each write could.

**What lost.** Asking the others for the last write that they had heard of. They forget it when they restart, as in a power cut.

**Test.** `tests/cluster/test_lost_copies.py`, from `test_an_older_mirrors_file_in_a_stopped_hosts_folder_is_noticed` on.
