# A very old cluster killed its sites

**Found by** an outside check of the operator's tools, which moved the clock on with long faults. It saw the second limit below in the code.

**How it showed.** From 2^47 microseconds on, each submit killed its site. An idle cluster gets there in 3.9 hours at `--speed 10000`.

**Cause.** An identity is a clock reading times 65,536 plus a node, and is kept in 64 signed bits. Likewise a trace record has 32 bits for a pair's position, and a site raised at the next pair.

**Fix.** A site refuses, as `too_far` and with a message that says why, a request whose deadline lies past the last reading that fits. Chains and pairs get their
identities before their request's deadline, so none can overflow. Traces hold positions modulo 2^32, and the audit compares them so. Ledgers and clients have the whole number.

**Cost.** A cluster takes no requests after 4.46 simulated years. Wider identities would change every stored format.

**Test.** `tests/faults/test_old_clusters.py`.

**A wrong guess.** We also stopped a follower from booking past that time, for a request that its sequencer had not ended. A test of that passed without the change, since
bookings already keep to the deadline, so we took both out.

## It came back when identities became machine words

An identity was taken before the deadline was checked, which did no harm while it was a Python integer. As an `i64` it wrapped round to a negative number, which passed the check.
The site then crashed on its own write, answered `key_conflict`, and its file was taken for damaged. An outside script found this, and our own test did not.
That test went only one microsecond past the end, where the site's clock still lagged behind it.

A site now takes no identity once its clock has passed the last time, and checks the clock itself. The test goes a minute past the end, and past twice the end, where the wrapped number is positive again.
