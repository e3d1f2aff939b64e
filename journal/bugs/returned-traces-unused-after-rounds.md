# A returned machine's traces stayed unchecked once the live audit had held a round

**Found by** a developer, as what was left of using such traces at all.

**How it showed.** In a cluster that was dropping its traces, a machine was taken over and came back with its folder. `down` exited with
status 1, and listed all of that machine's nodes as unchecked.

**Cause.** The machine had the rows that were waiting for the next round, and the states from which its traces are read on. Nobody fetched them.
And the next round judged the time of the takeover without them, and let go of the other nodes' rows.

**Fix.** After a takeover, the next round waits until the traces have grown large. At `down`, an heir fetches each trace that no round has read on
the heir, without the start that was dropped. The earlier part keeps its offsets, so its state still fits. The heir then takes its nodes' rows and
states from the returned machine's share, if that is whole and of the latest round. Otherwise the trace has a gap until that round.

A returned trace that is an older copy now has a gap too, since `reached` is set aside with the traces. A machine that drops out while another
fetches its rows is named in one line, where the log had a traceback.

**Cost.** The first round after a takeover comes by size alone, even with `--drop-traces`. Each heir fetches the whole share. Neither was measured.

**What is left.** If a round comes between the takeover and `down`, the traces stay unchecked. While the machine is away, the only other way is to
keep traces without bound. Once it is back a round could use them, but two traces cannot be joined while their node writes, and I did not teach the rounds
to read two files. [They do now](round-ignores-a-returned-machine.md).

A second look, by reading only, found no small fix. A round while the machine is away lets go of the other nodes' rows of every chain that crossed it, and
moves each of its ledgers past that time. To judge that time again, the audit would have to keep those rows and the earlier checkpoint, and take the first
judgement's counts out of its totals.

**Tests.** In `tests/cluster/test_evidence.py`, from `test_a_returned_machines_traces_are_used_after_rounds_too` to
`test_a_machine_that_drops_out_of_a_round_is_named_without_a_traceback`. The one of a round that could not wait is expected to fail.
