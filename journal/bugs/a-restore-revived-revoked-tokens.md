# A restore revived revoked tokens

**Found by** a review of the manual, which told operators to repeat their revocations. An outside check of the operator's tools showed the same with an old `council/` and no `generation.json`.

**Cause.** Revocations are in the map, and a restored map knows none that came later.

**Fix.** A cluster that starts from a backup or a copy, or from a map that is older than its ledgers, revokes every token with its first decision. `up` says so, and that `--listen` must be given again, which it used to forget in silence.
One old folder among enough sound ones, or one that joins a cluster at work, revokes nothing, since the council brings it up to date.

**A second step.** `chmod -R` or `chown -R` makes a folder look like a copy, and would have revoked every token. So a file `revoked-N` is renamed at each revocation, and names its own inode and time of creation.
A folder that still has the right one revokes nothing. One whose file is ahead of its map revokes, which also catches an old `council/` and `generation.json` that no ledger knows to be old.

An outside check then showed that four voters of eight machines could decide before most members had been heard, which the revocation waited for. It now waits only for most voters.

**What failed.** The false warning after `chmod -R` is still there, since `cp -a` over a folder leaves the same inodes and time stamps. Going by a changed mode would miss a restore that is followed by `chmod`.
A file that is renamed with each mark of the clock would tell them apart, but would vanish under every `tar` of a live folder. `test_a_change_of_modes_is_no_copy` is expected to fail.

**Cost.** Every team needs a new token after a restore, or a move to another disk. On a file system that keeps no time of creation, that also holds after `chmod -R`. A block-level snapshot of every machine shows no sign, and still revives tokens.

**Tests.** `tests/cluster/test_old_tokens.py`, and the end of the five-machine test of teams, which used to expect the old token to work.
