# What 0.7.0 took over, and what it left out

Two bodies of work followed 0.6.0, and neither was released, since the test suite failed on each. Only the first could be recovered, as one set of changes with no history. It mixed fixes and speed work with features, and 0.7.0 was to have no new features.

| Kept | Left out |
|---|---|
| The mover's crew and the holders' clerk | The key service |
| The compiled gateway, its split into reception, turns and commands, and the client's transport | Programs in `sim`, and in sweeps |
| Pipes in shared memory for `sim` | The learning environment, and policies that act in slots |
| Compressed rows of the live audit | Policies at the ends, and named rotations |
| The council's and the recovery's fixes for many hosts | Processors that take time, and states of over 16 qubits |
| The fixes of the clock's end, of `plan`'s share, and of `peek_state` | |

We parted them by file, and by line in six. The gateway's `Port` was made for programs in `sim`, and stays with one subclass, since the split of the gateway is built on it.
The entries that came with the kept work name commits that no longer exist, and some mention what was left out.

Of the second body of work only a description is left. It named these bugs, which were found again from that:

- [a wipe during a round](bugs/a-wipe-during-a-round.md) gave a false verdict;
- a `run` hung at a checkpoint while a node was paused;
- a busy cluster never noticed a broken wire;
- a holder's clerk could outlive its host;
- a site said `disk_full` for a failing disk;
- `down` once printed "0.00 s simulated";
- a zone that came back empty took 107 s to be whole.

It also said that a launcher's folder gave stale `usage` after hosts had run by hand. That belongs to a feature that is not here.
