# A holder took silence for absence, and set sound copies aside

**Found by** a check from outside, in which the host of a flapping machine once said that it had "writes that no other machine has".

**How it showed.** The machine moved copies that it no longer needed into `damaged/`, and warned of lost writes. Nothing was lost, since the copies were kept and the other machines had the writes.

**Cause.** Before it deletes a copy, a holder asks the listed machines whether they have its writes. A call that failed counted as a no.

**Fix.** The answer can now also be unknown. The copy then stays where it is, and the holder asks again a second later. It leaves the holder's books only after the answer, and only if no write has come meanwhile.

**Cost.** A needless copy takes its room for as long as the machines that might have its writes are silent.

**Test.** `test_a_needless_copy_stays_while_the_machines_that_have_its_writes_are_silent` in `tests/copies/test_copies_on_disk.py`, for an owner's copy and a holder's.
