# What the command costs outside the simulation

**Problem.** On 32 quiet cores, `run continental --set duration_ms=5000` took 10.6 s: 2.4 s of start-up, 3.2 s of
simulation at the window's speed, 1.6 s of audit, and 3.3 s that no figure explained.

**Method.** An import hook wrapped some thirty functions of the launcher, the host and the nodes, and logged the wall and
CPU time of each. The code was compiled with `-O1`, and ran on 4 cores of a machine whose load was 70 to 170. So wall
times here are longer than on a quiet machine, and only the CPU seconds of the serial steps say much. Nothing here was
timed on 32 quiet cores.

## What was serial, and what each change gained

| Step | Before | Change | After |
|---|---|---|---|
| Loading modules | The launcher took 0.61 to 0.71 CPU s, 0.21 of it for NumPy and the summary. Only then did the host begin its own 0.3 s. | The host is started first, and waits for its config. The launcher loads the summary in a thread during the run. | The host was built after 0.49 to 0.75 wall s, against 1.10 to 1.35. |
| Making the write log | 0.24 to 0.30 wall s, before the first fork | It is allocated at once, so a full disk shows where it did. It is filled and synced during the forks, and the appender starts after that. | 0.001 s before the first fork |
| Forking | One server forked all 920 nodes. | One server for each 100 nodes, as far as there are cores | See the next table. |
| The drain | Each node listed all its roles at every turn. | Until the built-in clients have their answers, only the sites are asked, and only about those. That takes constant time. | The run ends about one base timeout later, in which nothing happens. The uneven network whose drain took 12 s was not timed again. |
| Measuring memory | `smaps_rollup` of every node: 1.87 CPU s | 40 relays and 40 sites, spread from the quietest to the busiest | 0.17 CPU s. It gave 3,139 MB where all nodes gave 3,116. |
| Emptying the write log | One thread, with three syncs for each of 120 sites: 3.8 wall s on the busy disk | Eight threads, while the relays die and the traces are sealed | 0.59 wall s, and the same 0.56 CPU s. With 32 threads it took 1.8 s. |
| Closing the ledgers | All were opened again: 0.15 to 0.2 CPU s | Only those that still have SQLite's log | 0.02 CPU s |
| Loading the audit | 0.11 to 0.15 CPU s, after the last seal | Its process is forked before the nodes are killed. | Hidden |

Forking 920 children that do nothing, twice for each number of servers:

| Servers | Wall s | The servers' CPU s |
|---|---|---|
| 1 | 6.6, 8.8 | not counted |
| 2 | 4.7, 4.4 | 5.7, 6.4 |
| 4 | 2.9, 3.8 | 6.0, 6.3 |
| 8 | 2.5, 2.9 | 5.4, 5.8 |

All together, in turn with 244189c, with 0.5 simulated seconds. The later build also has other changes to the protocol.

| | Before | After |
|---|---|---|
| From the command to the first fork, wall s | 1.61, 1.37, 1.34 | 0.77, 0.51, 0.67 |
| Forking and booting, wall s | 9.7, 6.1, 6.5 | 5.8, 4.6, 4.8 |
| From the last event to the audit's start, wall s | 4.4, 3.7, 3.7 | 2.4, 2.7, 1.9 |
| The host's CPU s in that | 4.0, 2.9, 3.4 | 1.5, 2.0, 0.9 |

All 920 traces were still those of `sim`, to the byte, apart from their seals.

## Wrong guesses

- **That the warm-up is far slower than the window.** The nodes took 10.9 CPU s for the first quarter of a simulated
  second, with 146,000 page faults, and 7.0 to 8.4 for each later one. The excess is a tenth of a second on 32 cores.
- **That the drain's stops matter.** There are some 20 of them. Most of the drain is real work: 6.5 CPU s for the requests
  that are open when the window ends.
- **That the sites' planning is on the critical path.** It takes 28 ms a site, and the sites are forked first. Leaving
  out the reverse direction would only move that work into the window.
- **That the garbage collector slows the imports.** Turning it off saved 0.02 s of 0.29.

## What is left

- A fork's time goes to copying page tables (44%) and to entering the child in the kernel's reverse maps (35%). The
  second grows with the number of mappings. There are 410, five for each shared library. Leaving out TLS on one machine
  would remove under a tenth of them. Those maps have one lock for all servers, so we expect less gain on many cores than
  their number suggests.
- Typer 0.37 loads Pydantic to read any option: 0.14 s for every command, before ours begins. The host could only start
  sooner by looking at `sys.argv` itself, which would gain under 0.1 s.
- Creating 920 traces holds their folder's lock for 0.11 to 0.19 CPU s, during the forks. On ext4 without a journal,
  one profile had ten times that just after a run folder was deleted, since the kernel passes over freshly freed inodes.
- `sim` has no such serial steps to overlap. Like every command, it now skips the last collection as Python exits, which
  was not timed by itself.
