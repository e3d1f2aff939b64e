# Importing SeQUeNCe's topologies

*Since [one-number-for-storage](one-number-for-storage.md), each router keeps its own lifetime, and decay and gate errors are imported too.*

**Problem.** `import` recognised SeQUeNCe's JSON only to refuse it, and researchers who compare simulators have their networks in it.

**Choice.** The reader turns the file into the same graph as every other format, with units in the attributes' names, so the choice
of sites, the checks and the account of what was used, ignored and made up are shared. The meaning and unit of each key come from
the source of `sequence` 0.8.5: metres, dB/m, picoseconds, and 10 microseconds on top of a delay that follows from a distance.

- A Bell-measurement station is not a node here. Its two arms become one link, with their summed length and summed loss, so that
  uneven arms keep the chance that both photons arrive.
- SeQUeNCe's `coherence_time` is when a memory expires, so it becomes `fade_ms` and not `coherence_ms`. Ours is one value for all
  nodes; the shortest is taken, and the output says so.
- Memory and detector efficiencies are not folded into `link_success`. The factor depends on which of SeQUeNCe's generation protocols
  the user's script picks, and a wrong guess would be silent. They are named as ignored.
- The one sample network in the package, `starlight.json`, is in an older form that `RouterNetTopo` itself no longer reads: it has a
  `cchannels_table` of type `RT`. These are round trips, and the older reader halved them too. It imports as 9 relays and 19 links, and all promises held in `sim`.
- The file-wide hardware travels in the graph under a key that is an object and not text, so no GraphML or GML file can set it by accident.
