# A restore revived revoked tokens

**Found by** a review of the manual, which told operators to repeat their revocations. An outside check of the operator's tools showed the same with an old `council/` and no `generation.json`.

**Cause.** Revocations are in the map, and a restored map knows none that came later.

**Fix.** A cluster that starts from a backup or a copy, or from a map that is older than its ledgers, revokes every token with its first decision. `up` says so, and that `--listen` must be given again, which it used to forget in silence.
One old folder among enough sound ones, or one that joins a cluster at work, revokes nothing, since the council brings it up to date.

**Cost.** Every team needs a new token after a restore, and after anything else that makes the folders look like copies. A block-level snapshot of every machine shows no sign, and still revives tokens.

**Tests.** `tests/cluster/test_old_tokens.py`, and the end of the five-machine test of teams, which used to expect the old token to work.
