# The CPU time of a circuit's pair

## The problem

A circuit's pair cost three times a chain's CPU time. Part of that is the hardware's: on `line8` with swaps of 0.5 a pair takes 216 message-hops and
440 trace records. But each hop also cost 18,600 instructions, several times what a chain's does.

The figures are Cachegrind's counts for `line8` under `greedy` with `swap_success = 0.5`: 6 s less 1 s of `sim`, which is 1,148 pairs.

| Step | Instructions a pair |
|---|---|
| Before | 4.01 million |
| A half is one object, from its herald to the end of its segment. Sides count in machine words, and keep no lists or dicts. A built-in policy is not asked while a side is empty | 2.49 million |
| A built-in policy is shown only the segments that it could swap, and is asked only if both sides have one | 1.68 million |

Neither step changes behaviour. The first left the traces of three runs the same to the byte, with loss, wiped disks, clock error and three orders.

## What cost so much

- A relay made a dict entry, a `SwapResult` and a `_Half` for each link pair, and a second record when it swapped. Each tick made a list of its loads.
- After every herald and result, the relay built a `View` with a `Segment` and an exponential for each half that it held. Under the nested order
  most of those wait for a longer partner, and the policy then does nothing. We had expected the empty side to be the usual case, but after the first step
  views were still a third of all instructions.

The built-in policies are still ordinary policies, and still decide. `least_reach` only says what two of them never look at. A researcher's policy and
the sequential one, which pauses links, see every half after every event as before.

## What is left

The hops are the design's. Each tick with a try that works sends a herald each way, and a swap's result or failure goes to both ends of its segment.
With swaps of 0.5 on `continental`, heralds were half of a circuit's hops, results a quarter, and lost segments the rest.
