# A ledger file from the wrong backup was believed

**Found by.** An outside check of the operator's tools.

**How it showed.** One site's file was replaced by that of another run of the scenario, and the two sites then disagreed about
delivered requests. A file from another copy of the same run, put in while the peer was down, overwrote the peer's whole ledger.

**Cause.** The host noticed that the file lacked the site's last write, and took it for an older one. It compared the file with
the peers' only as it started, and only by their restarts, of which a young run has none.

**Fix.** A running host compares too. It also compares the last entries of what both files take to be the same. On several
machines, a file that has gone past the site's last write without holding it is put aside, and the mirror's takes its place.

**What else was tried or thought.** That last rule is not used on one machine. There, older traces after a `wipe` would make a
true file look foreign, with no mirror behind it. Naming the run in each file would not have covered copies of one run.

**What is left.** A foreign file is believed if no whole file of a peer, and no mirror, contradicts it. `bug-file-of-another-run.md` narrows that.

**Cost.** Mending a file reads the ends of its peers' ledgers.

**Test.** `tests/cluster/test_foreign_files.py`.
