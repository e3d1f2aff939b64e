# A restore depended on every mirror server

**Found by** a tester of the core. While a spare's disk hung or failed, a healthy host that was restarted could not join, though the spare had none of its ledgers.

**Cause.** `Restorer.restore` asked the mirror server of every machine that answered, and one error or timeout failed the whole attempt.

**Fix.** If the recorded holder has a whole copy, only it and the owner are asked. That is what already happened when the other machines were away.
Otherwise, or if it is uncertain who the holder is, all are asked as before, and none may fail. If the holder's copy proves damaged while it is read, the restore
is done again with all. A spare with such a disk now [falls silent](hung-disk-outside-the-loop.md) too.

**Cost.** None is known.

**What failed.** The first version also trusted an heir's mirror from before the takeover, which lacks the inherited sites. Reading found that.

**Test.** `tests/cluster/test_needless_mirrors.py`.
