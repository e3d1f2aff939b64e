# An emptied trace crashed its node

**Found by.** Our own test, beside [the emptied note](an-emptied-note-crashed-its-site.md).

**How it showed.** A node died of SIGBUS if somebody emptied its trace, as one may to make room. It was restarted, and its pairs under way were void.

**Cause.** The trace is mapped into memory, and the next record went to a page beyond the file's end.

**Fix.** The signal's handler gives the file those pages back, after a hole. The node goes on, and the audit lists the hole as a gap. That costs nothing.

**Test.** `test_a_node_whose_mapped_trace_is_cut_off_goes_on_and_the_audit_sees_the_gap`, which used to demand the crash.
