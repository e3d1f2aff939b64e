# Compiling the hot path

## The problem

A request on `continental` is about 80 message-hops and 80 trace records. Interpreted, a hop costs 20 to 40 µs on a small
network, which would have given a few hundred requests a second in `sim`, below the peers.

## mypyc

The logic had to stay ordinary typed Python, written once. mypyc compiles the source that strict mypy already checks, and
without a compiler the same files are interpreted. Cython's pure mode needs its own decorators in the source, and was not
tried. On `amnesia`, compiled is nine times as fast: 1.2 s against 11.

## Then it was cache misses

I expected the same cost per hop on `continental` as on the small networks. It was over twice as high: 1,059 requests a
wall second. The profile was `dict` look-ups, tuple comparisons and deallocation, all of objects that had gone cold while
919 other nodes took their turns. Huge pages gave 17%, which confirmed it.

Commit `55cffb9` touches fewer objects:

- The event queue is a heap in one array of words. `heapq` follows two pointers at each comparison.
- A cancelled alarm is dropped from its slot at once, so most timeouts are never looked at again.
- A relay forgets a chain when it ends. It used to keep a tombstone until the expiry, to refuse a repeated booking. But a
  booking whose first load is past can simply get no answer, so only chains that end *before* they begin need one.
- Calendars are arrays of 16-bit counts, and tries are linked lists inside the bank.

That gave 1,844. Later, messages became compiled classes with a codec of their own. msgspec is kept for all that is stored
or rare, but it makes an object of every number, at every hop.

One module was C at that time: `cluster/_udp.c`, since removed, made one system call for a batch of datagrams. Python's `socket` has no such call, and
ended every wake-up with an exception, whose message text alone was 1% of the profile.

## What went wrong

- Products above 2^31 left mypyc's fast path, so the hash of chance was doing long arithmetic. It is now declared `i64`,
  and its constants keep every product under 2^62, so that compiled and interpreted runs draw alike.
- A starred expression in a `vec` crashed the compiler, and main did not build for two minutes. CI now tests the compiled
  package.
- A stale `.so` beside an edited `.py` wins silently. `./test` builds in a copy.

## Small traps

- `x if c else 0` allocates if `x` is an `i64`, so write `i64(0)`.
- `min` of three arguments, and reading a msgspec attribute, are slow calls.
