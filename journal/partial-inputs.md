# A report knows which of its inputs are whole

## The problem

With one site's trace deleted from `sim amnesia`, the report gave 165 requests for two sites that had made 620, and 79 a second
at five hops for 567. It found no refusals where there were 5. With two ledgers deleted it counted too few void pairs, and without
the fault log `explain` named a wrong cause. The verdict said that something was unchecked, but the figures looked exact.

Each figure had its own test of `trace_gaps`, added when somebody had noticed that it was wrong. So most had none, and no figure
knew of a missing ledger, fault log, `engine.json` or Parquet file.

## The design

The audit ends by listing the inputs that are not whole, in `Summary.missing`. One table, in `audit/missing.py`, says which inputs
each figure and each table is made from. The terminal, `summary.json`, `Run`, the pages, their charts and their CSV files all ask it.

| Option | Why not, or why |
|---|---|
| Leave out every figure of a partial input | A cluster that is killed leaves every trace without an end, and its report would be empty. |
| Mark each row, by the sites and relays that it depends on | It cannot mark a row that is absent, and a pair's relays are just what a missing trace hides. |
| One banner for the page | That is what there was. A table or a chart gets copied without it. |
| Mark each table and figure, by kind of input | Chosen. A relay's trace marks routes and fidelities, and leaves the counts, the rate and the waits exact. |

Only the last was built. Its price is that it marks too much: without the trace above, "at least 5,401 delivered" is the exact count.

A data frame has no place for a remark, so the mark is a column, `partial`, which survives a filter, a join and a file. It is there
in a whole run too, or the tables of two runs could not be concatenated. An empty table has no row to mark, so `Run` also warns.

One missing disk marks nothing if the run drained with no lasting fault, because the other end then has the whole ledger.

## How it is checked

`test_partial_runs.py` deletes, cuts short and empties each file of four folders: of `sim`, of `sim` with dropped traces, of `run`
and of `up`. It compares each key of the summary, table, CSV file, section of a page, row of a comparison and line of the terminal
with the whole run's. The table of inputs is written by hand, and this test is what holds it to the truth. It found three things that
reading the code had not:

- A damaged `engine.json` ended `report`, though `check` went on.
- Without `faults/live.json`, a comparison said that a run had had no live faults.
- `explain` named the one end that was told of a verdict, when the other's trace had been cut short after the pair's life.

## Void pairs

The faults of `sim amnesia` had 202 void pairs between them, of 244. The 54 that no end had opened were left out for want of a load
time, and 11 stood under both a partition and a wipe within it. A pair now begins at its identity's stamp if it has no load, and
counts under one fault. The column adds up to 244, and a line below it gives those of no fault.

Those 54 also had the grade `leased`, which is number 0 and so what a blank row says. They now have none. Their leases do have the
planned grade, but bringing those to the ledgers' phase would add rows to the audit of every run. `explain` reads it from the traces.

## Cost

The audit gains two sums for each bucket, and one pass over the nodes. One process audited 1.5 simulated seconds of `continental`,
with its tables, in 2.25 to 2.88 CPU seconds before and 2.04 to 2.74 after. The medians of five runs in turn, on a busy machine, were 2.52 and 2.47.
