# Rewinding and serving, apart

**The problem.** A cluster answers a lost machine in one of two ways: all shards go back to a checkpoint, or only the lost shards start again from their ledgers. The second grew inside the first.
`Map` had 42 fields and `Report` 32 for both, and nothing said which belonged to which. `ShardMain` told three kinds of shard apart by three flags, one of them called `copied`, which is also the name of a sign that a folder was put back.
`LocalShard` and `ShardTable` each started, heard and killed the same process. Zones, slow machines and restarts were all about to be added to the serving side.

## What was done

| Step | Before | After |
|---|---|---|
| Reports | One of 32 fields | 10 common fields, and a tagged subclass for each kind. A host of the wrong kind counts as absent. |
| The leader's rules | `decide.py` had the choice and all of rewinding. | `rewind.py` stands beside `takeover.py`, and `decide.py` has what they share. |
| The map | Eight fields of rewinding among the rest | They are one record, `Map.rewinding`, but for `asking_ends`, which the scenario gives and so needs no storing. |
| Supervision | Two classes and a `Nursery`, in 390 lines | One `Supervisor` of 146 lines. The hosts keep only what differs: the checkpoint's files, and the answer to a failure. |
| Shards | Eleven tests of flags in `ShardMain` | `LoneShard`, `RewindingShard` and `ServingShard` |

`run --checkpoint-s 0` on several machines is a serving cluster that has no outside clients and never takes over, as the manual has always said.
It had been a mode of its own in three places, which asked the options and not the host's kind. One of them gave a resumed run of that sort a rewinding host together with the services for ledgers' copies.

## What was rejected

- **A subclass of `Map` for each kind.** It is the cleanest on paper. But a host greets hosts of either kind and of earlier releases with its last map, and reads councils' logs before it knows their kind.
  msgspec decodes a union only by a tag, which no stored map has. Every reader would have had to peek first, and the roll call to narrow the type at each use.
- **A record for the serving side's fields too.** Those hold the tokens and the roster, so every stored map and council log would have needed a migration. The leader's rules would have become nested `replace` calls. They stay flat, under a heading.
- **Moving `kept` into `Map.rewinding`.** Both the roll call and `Map.age` compare maps of either kind by it, and scripts read it from `generation.json`.
- **Making `--checkpoint-s 0` a rewinding run with no checkpoint.** That would remove the last tests of `stay_up` from the serving host, but a lost machine would then send the run back to its start.

## Stored maps

No format changed. Every field of a serving map has its old name and place, and unknown fields are skipped.
A rewinding map of an earlier release opens with its checkpoint's name, and with a blank `rewinding`. That record describes only a run in mid-course, whose checkpoint a new build refuses anyway.
A run that had no checkpoint yet starts again, and counts its recoveries from nothing.

## What it did not gain

The split made the code no shorter: the hooks and their docstrings cost about what the one supervisor saved.
Most tests of a mode that remain ask whether there are outside clients, which is a question of its own.
