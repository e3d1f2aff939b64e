# Keeping what a release stored

Several formats were about to change at once, and "old folders open whole" had no test. Building the old version in CI would
take a compile and the repository's history. Writing old layouts by hand in a test would only repeat our beliefs about them.

So `tests/released/format1/` holds five folders that 2da377c really wrote (cfbad8d), in about 200 kB: a `sim` run with faults, a closed
`up` folder, one whose host was killed with its ledgers still in SQLite's write-ahead log, one with an audit checkpoint,
and a sweep. `make.py` made them. The expected figures are that version's own audit, and the answers that its outside client got.

- The first checkpoint that we made held no audited chain, because a chain waits over five simulated seconds and the run lasted
  two. The stored one has both audited and waiting chains.
- The killed folder named the machine's boot, so it would have resumed in one way there and in another everywhere else. That is blanked.
- The sweep's test failed within ten minutes of being written. A run's key digests its encoded scenario, so one new scenario field made every
  finished run look stale.
- `format4/` holds the same from 08233b4, and a folder of two hosts with a shared audit checkpoint. Folders of formats 2 and 3 were stored
  for a while too. No release wrote them, so they and the audit's two switches for them are gone.
- The folders of format 1 hold pairs that opened at one end with no fault, so they show both that the later rules catch that version and that they are not applied to its folders.
- `format7/` is from ae2e4e60, and also has one of its backups, as a file and as a restored folder.
