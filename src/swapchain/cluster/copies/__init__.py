"""Keeps each write of a cluster that stays up on three machines, before anybody hears of it.

The map has a *list* of machines for each shard: its *owner*, which runs it, and two *holders*. A write is *confirmed*
once all of them have synced it. A site has one write under way at most, so only its last can be unconfirmed.

A machine's *copy* of a site ends with its *tip*: the last write that an owner has sent there. Only the tips must be
trusted. Each write names the one before it, and no time is used twice, so the rest can be fetched from anybody. Thus
one message serves for an ordinary write, a new epoch, a new holder and a holder that has restarted. A holder *vouches*
for a tip that it was sent since its host started. Any other may come from an old folder.
An heir warns of a possible loss unless some tip is vouched for, and is of the council's present era.

`owner`, `holdings`, `choice` and `fetch` have the rules, and do no I/O. `sender`, `holder` and `heir` carry them out.
`models/copies.pml` is the model, and journal/three-copies.md has the reasons.
"""
