# Sharing pages again

**Problem.** `run continental` took 4.05 GB, 5.2 GB after a checkpoint, and 57 GB at ten times the size. `smaps` showed that a relay had 0.2 MB of its own data, and 3.0 MB of pages that it had copied from the fork server.
Python writes to whatever it looks at. We compared those pages with the server's, word by word.

| KB | The same | One to three words differ | More differ |
|---|---|---|---|
| A relay | 1,260 | 1,170 | 530 |
| A site | 2,800 | 2,020 | 1,680 |

## Options

| Option | Why not, or why |
|---|---|
| Touch less as a node boots | A relay's boot had 810 page faults, and no step more than 201. We moved the two largest that could go into the server. A checkpoint would touch as much again. |
| The kernel's merging of equal pages | Only an administrator can turn it on. |
| Build the nodes before the forks | Their files and sockets come with the request for each. Not built. |
| Map the server's heaps privately from a file in memory | Chosen. A node compares its copies with the file once it has booted, and after a checkpoint, and gives up those that are the same. |

Python's cache of type attributes holds a reference to each name that was looked up, so it is cleared first. Nothing is compared during the run: the pages in use would only be copied again.

| Step | A relay, MB | A site | In all, GB | After a checkpoint |
|---|---|---|---|---|
| Before | 3.2 | 11.1 | 3.9 | 5.2 |
| The file in memory | 2.2 | 9.1 | 2.9 | 3.0 |
| The server prepares output, and has [all the weights of links](before-and-after-the-run.md) | | | 2.7 | |

Those are of four cores and short runs. On 32 cores the whole run took 2.85 GB, and the tenfold network 29.1 GB.

## What it costs

The comparison is about 4 ms of CPU time for each node, a quarter of it to read `/proc/self/maps`. We kept that, since a range may have been unmapped and used again, and giving up a page there would turn it into zeros.
A child also takes more faults, to map what it reads. In return a fork copies next to no page tables. These are the least and the most of five times 400 forks, on a busy machine.

| | ms a fork |
|---|---|
| Before | 2.9 to 4.7 |
| The heaps in a file | 0.8 to 3.0 |
| Each library's written pages in a file too | 0.65 to 1.2 |
| In place of that, each library's mappings merged | 0.6 to 1.4. Not taken, since it makes the loader's tables writable. |

So the start takes as long as it did. We have not timed the rate with and without the file.

## Pages that differ only in counts of references

A later version took 3 to 4% more memory, and we looked for the new objects. There were none to speak of: on four cores the two versions had 2,713 and 2,719 MB.
What a node costs is the number of the server's pages that it has written to, and that depends on where the server's objects happen to lie. The same build took 404 MB for an eighth of `continental` when its modules had no cached bytecode, and 388 MB when they had.

So we went after the table's middle column. A node keeps references to types, names and the network, and each such count kept a whole page private.
The server now *pins* all that the collector can reach: it gives each object a count so large that the object is never freed. Such a count may go back to the file's value at any time, so the comparison passes over it.

| On four cores, one run each | A relay, KB | A site, KB | An eighth of `continental` for 12 s, MB | All of it for 1.2 s, MB |
|---|---|---|---|---|
| Before | 2,347 | 7,078 | 388 | 2,719, an earlier build |
| With pinned objects | 1,988 | 6,571 | 345 | 2,438 |

Pinning takes the server 33 to 46 ms, once. We did not search the heap for what looks like an object's head, which would find more: the length and first item of a tuple can look the same.

## Where it is off

A page that is given back has the file's bytes, and not zeros. The C library does not mind, but jemalloc does. So there is no such file under another `malloc`, or if the scenario has code of its own, which may bring any library.
Nor does a process with a second thread compare its pages.

At first each page lay at the offset of its address, in a huge sparse file. Every test passed, because the tests limit the size of files, and so none had used it. Its own test showed that.

## What it costs

In five rounds on 32 cores, `continental` gave 46,100 requests a wall second in 2,972 MB with the snapshot, and 47,800 in 3,755 MB without. It was slower in four of the five.
So it probably costs 4% of the rate for a fifth of the memory. It stays, since a network of ten times the size needs it to fit 30 GB.
