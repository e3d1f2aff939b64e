# A timetable's failed tries share one record

On the ions' links one try in 290 works. Timetables recorded a load and a release for each, and a lease too for a `keep` pair. Circuits never recorded failed tries.

On a link whose chance is below 0.2, a side now records its first try and those that work. One record counts the others, with their memory time. The first try stays because
reports find a chain's route by its loads. A command on a failed try is still recorded, and the auditor then finds an empty memory.

| `trapped_ions` with `scheduler = "calendar"`, before it had gate times | Before | Now |
|---|---|---|
| Trace for a `measure` pair, KB | 143 | 2.4 |
| Trace for a `keep` pair, KB | 160 | 2.4 |
| Processor time of `sim` and its audit, for `measure`, s | 1.42 | 0.65 |

Circuits write 0.7 KB a pair. The tables of pairs, requests, routes and memory use are the same as before. Better links keep every record, since they have at most four failures for each pair.

**Each round is still an event and a herald.** Sleeping through them as a circuit does was not built. A chain takes its memories, its emitters and its late rounds anew in each round, in competition with other chains,
and a missing herald is how it finds a dead link. Sleeping would change all of those, and so the results of every timetable on a poor link.

The device [tells the auditor](bugs/failed-tries-escaped-the-emitters-check.md) if failed tries overlap beyond a node's emitters. The auditor does not count such a try as a stranded half.
