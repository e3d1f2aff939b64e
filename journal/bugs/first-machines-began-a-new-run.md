# Two replaced machines began a new run beside their cluster

**Found by** an outside check of the council.

**How it showed.** A cluster grew from two machines to five, and the first two lost their disks. They founded a new run with no warning, and turned the other three away as having the folder of another run.

**Cause.** A first machine's command is the same for a new run and for a return, and its hosts file does not name those that joined.

**Fix.** `cluster/host/joined.py` has three defences. The [note beside the key](first-machines-forgot-those-that-joined.md) makes them wait for the others. Without a note, an empty host listens for a second, in which any that are up call it.
If those are down too, the two hosts have exactly the files and messages of a first start, so no rule can tell the two cases apart, and they serve.
As soon as a machine that had joined calls, they stop, and say how to get back to its ledgers. That machine waits, and is not told to move its folder. A cluster that was restored from a backup does not stop, and turns that machine away.
Nor does one whose folders were all put back from copies, which an outside check found we had missed. Its map notes that no folder was empty at that start (`test_nor_one_whose_folders_were_all_put_back`).

We weighed an option that marks a first start. It would have broken every command and job file that follows the manual.

**Cost.** `host --up` with an empty folder takes up to a second longer to found a cluster. A new run with the key, hosts file and scenario of a cluster that had grown waits for that cluster's machines, and then names the note.

**Test.** `test_a_machine_that_joined_gives_the_emptied_first_ones_their_ledgers_back` follows the message's steps, with the notes and without them.

The case without notes is still open, and `test_a_first_machine_that_has_lost_its_note_too_waits_for_those_that_had_joined` is expected to fail. A second look found nothing but that option which could close it.
