# The machinery that all nodes share

The aim was to halve what the event queue, the codec, the links, the device and the turn's loop cost, as a part of making the main job 1.6 times as fast.
**Under `run` that was missed: these steps save about a tenth of the nodes' own time, which 32 cores cannot tell from noise.** Under loss, and under `sim`, they gain more.

Unless it says otherwise, a figure is of `generate continental --scale 0.125 --seed 7` on four cores of a machine whose other cores were busy. That has 29 nodes to a core, as the main job does.

## What a turn costs

We warmed one kind of memory before a turn, outside the measured time, and drew the kind anew for each turn. These are microseconds of a relay's turn with its sockets, in c260f7b9.
The first five rows are from one run, and the others from a second.

| Warmed first | The turn | The warming |
|---|---|---|
| Nothing | 35.2 | |
| A line in each page of the node's objects | 34.0 | 1.0 |
| The page tables of our code | 34.5 | 4.0 |
| Those of all libraries' code and data too, and of the objects | 33.9 | 14.1 |
| All the node's objects, which are 130 KB | 28.4 | 8.6 |
| Nothing | 37.8 | |
| Every line of our code on which a sample had fallen | 37.5 | 3.2 |
| Our library's variables | 37.6 | 5.0 |
| The objects, and that code | 28.9 | 11.6 |

So cold objects cost a fifth of the turn, and cold code and page tables almost nothing. We had guessed the opposite. It explains why [laying out the code](a-cheaper-turn.md) never gained, and we did not try that again.
Nor do instructions say much. The event queue had a fifth of them, and 3.4% of the samples. The kernel had 35% of all samples, and nearly half of a relay's.

## The steps under `run`

Times on this machine vary by half, so a cell has the relays' samples in user code over their samples in the kernel, and then the sites' user code over the same. That repeats to about 5%.

| Build | No loss | 1% loss |
|---|---|---|
| Before (c260f7b9), four runs and one | 1.01 to 1.10; 0.99 to 1.07 | 1.80; 1.38 |
| With only a higher limit for inlining, two runs | 1.03; 0.98 to 1.00 | |
| With the first two steps below (242aba9d), four runs and one | 0.88 to 0.96; 0.88 to 1.01 | 1.45; 1.21 |

On 32 quiet cores, 242aba9d delivered 41,200 to 53,400 requests a wall second in six runs, and 0.5.0 delivered 44,000 to 53,300 in three.

**Messages wait as bytes on every channel** (0b5335a5). Before, only a batch that was in order could wait so, and loss, jitter or a fault unpacked everything. Now each message has its own entry in the queue, which points into the turn's datagrams.
A cut is judged when a message is due, by when it was sent. That replaced the list of early messages, the unpacking before each fault and the reader's state.
The sender no longer carries a repeat that the receiver would drop unread, which under 1% loss is about every second message. It still counts as sent. One object holds all of a link's end, in place of two.

**Inlining** (242aba9d). GCC counts a function's paths for errors in its size, so at `-O2` it inlined not even a getter. The limit is now 90, and the library is a tenth larger.
A virtual call with one or two real bodies compares its target and calls directly, which is safe for any object. `BytesWriter` and `vec` do their usual cases inline.
The device skips the exponential where a linear bound shows that a half is unharmed. Only the limit was timed by itself.

**Places by district** (fef15ae8). The nodes of `continental` are numbered in no order, so a turn read five neighbours' bounds from as many pages, and two cores wrote each line of the rows. Four cores cannot show this, and it was not timed by itself.

**Constants, classes and indexes.** mypyc folds a `Final` only if it is defined without another module's names. The queue's shifts were tagged globals for that reason.
A check for a class with up to twelve subclasses is now a list of comparisons, and the heap, the hash table and the calendar trust their indexes. These were not timed by themselves.
The first version of that took every unsigned comparison for the check of an index, and crashed, since the loop that fills a new `vec` has one too.

After each step, `sim`'s traces were the same to the byte: plain, with loss, with duplicates, with jitter, with swaps of 0.5, and with a kill and a pause.

## Under `sim`: districts out of lock-step

Four cores gave only 1.8 times the rate of one, and spent 30% of their time in the kernel, mostly waiting. A district could go only as far as its neighbour's time plus their quickest link's delay, which is 1 ms.
So each step waited for the slowest neighbour, and a node took a turn in nearly every step, although its own links allow about one in 3 ms.

A busy district now goes round its nodes, and lets each go as far as its own links allow (9d0a8929). It tells its neighbours how far each node on their border has come.
The old steps remain for what needs them: links with no delay, a network that is mostly idle, and faults with a `when`. They also guarantee progress.

| | Before | After |
|---|---|---|
| CPU seconds of 4 simulated seconds, with only this change, one run each | 5.9 | 4.6 |
| `sim continental` on 32 quiet cores, in thousands of requests a wall second, from 0.5.0 to f987f774 | 73, 78, 82 | 88, 123, 120 |

The second row includes the slimmer relays, ledgers and schedulers. Our first version hung, because a district could reach the end of a step by going round, and return without saying so.
The busiest of 32 districts has 1.16 times the mean work, and fitting the weights again left 1.15.

## What lost: a prefetch that learns

Fetching all of a relay's objects as its turn begins costs as much as it saves. So each node learned which cache lines it uses, by timing reads of them at the end of some turns.
The commit is "Fetch the lines that a node's turn is likely to read", and the next one takes it out.

| | With nothing fetched | With the fetching, included |
|---|---|---|
| A relay's turn on a loaded machine, µs, with about 250 lines | 48.3 | 44.0 |
| A site's | 154.6 | 150.5 |
| A relay's turn on a quieter machine, where the learning cost 1.3 more | 28.3 | 27.5 |
| `run continental` on 32 quiet cores, thousands a wall second, six runs each | 41.2 to 53.4 | 42.8 to 47.3 |

It lost 7% on the main job. Switching within one run had promised a gain, but that method cannot see what one variant's fetches evict from everybody's cache. That is our guess at the cause.

## What was not built

- **Timers as numbers.** A timer's object is the role or side that its event will read anyway, so the miss would only move. `Timer` kept its shape, and its time became an `i64`.
- **The heap in C.** It would save about half of the queue's instructions, which are about 1% of a run's time.
- **Keeping a lossy link's history as bytes.** Dropping old messages from it is 5% of a run with 1% loss, and such a link passes nothing on as bytes. This is the next step for loss.
- **Exact promises for each link.** They would leave 222,000 of 282,000 turns. But a node would have to know to which link each of its pending events can lead, and a mistake there gives a wrong result.

The kernel now takes about as much of a relay's time as all its own code does. Only fewer turns or fewer datagrams can change that.
