# A run owns a sealed copy of the user's code

## The problem

A resumed run, an heir and a sweep each imported the user's module again, and then had to decide whether it was still the same. About 1,400 lines
did that by patching `open`, `os.stat` and `os.environ`, tracing frames, and importing the module in a second process. Some twenty entries in `bugs/` are misses of
that guess, and most came from the fix of the one before. Three were open: `--resume` went on with an SQLite table whose edit was still in its `-wal` file,
a repeated folder ran an edited policy while a comparison said that nothing differed, and a takeover turned a compressed log into `None`.

Now the command that makes a folder copies each function by value, and nothing imports it again. A call that reads a file is a mistake.

## Where the copy lives

| Option | Why not, or why |
|---|---|
| A file that each process reads | A launcher's hosts, a takeover and a sweep's workers would each need their own way to get it. |
| A field of `scenario.json` | It bears the folder's lock and is checksummed, so `up` could not seal anew. Every client reads it, and one test's seal had 38 MB. |
| A field of `Scenario` in memory, and a file of its own on disk | Taken. Whatever carries a scenario carries the seals, and a scenario with no own code is encoded to the same bytes as before. |

There is a seal for each function, not for each scenario, so `--set protocol.route=...` on a folder leaves its policy alone. The functions are found by
looking at every text in the scenario's sections and links, so a new kind of function needs no case.

## Why cloudpickle alone would not do

We expected about 250 lines, and the copier and loader took about 550. These came from reading cloudpickle's source, before any was built:

| It does this | Which would have meant |
|---|---|
| Gives each class a random identity, and on loading overwrites the class that has it | Loading a seal resets a notebook's own class, and no two seals are equal. |
| Writes sets in their order, file names, and texts by their identity | A sweep repeats its runs in every process, and after every move of the project. |
| Gives a copied module and its functions separate variables | `helper.fill()` sets a global that `helper.TABLE` does not show. |
| Leaves an `import` in a call to `sys.modules` | `sim` runs the live module, and a host finds none. |

So the copy has private modules and its own `__import__`, and its bytes are canonical. Its identity is then simply their digest, with the libraries' versions.
A second walk for the identity, as before, could have disagreed with the copy.

Only what the function can reach is copied. Whole modules would refuse the very code that we ask for, since reading a table at the top leaves a file or a
connection there, and an unused start time would make every seal new. A module that is used as an object may be searched by computed names, so it is
taken whole: what the code names must be copied, and the rest is left out if it cannot be.

We then tried 36 more styles of module. A chain of 123 functions overflowed the pickler's stack, private slots and `threading.local` were refused, and
`sys.modules[__name__]` and a helper's `__file__` were missing. Those are fixed. A `msgspec.Struct` and an open `.npz` file are refused by name. A pydantic model is copied, but with other bytes each time, so a sweep repeats its runs.

## What a call may not do

An audit hook hears `open`, `sqlite3.connect`, new programs, and the import of a module of the user's. The mistake counts even if the function catches it, or an optional
table would pass. What a library reads while it is imported does not count, and nor does a traceback's source line. A file that is opened only for writing is allowed: it changes no answer.

Two common ways out raise no audit event, and the old guess had caught both, so leaving them would have brought back stale sweeps. The copy gets stand-ins for them, and
the process is not patched. Polars' readers are mistakes. The environment has the variables that the code spells out, as they were at sealing. Making those a mistake too
would have broken policies that read their rank, and sealing the whole environment would have stored secrets.

## Hosts that are started by hand

Each runs the command that makes its folder, so at first each sealed for itself (89a6c7b3). To demand one identity would then have refused a policy that keeps `$SLURM_PROCID`
or the time of its import, so they compared only their sources and their trials' answers. But a trial asks four questions, and two hosts with tables that differed by one ran together unnoticed.

Now they agree on one copy before they touch their folders, and the identity is compared when they meet. The price is that the run's key lets its holder give code to a starting host.
We had avoided that at first, but a wrong result weighs more, and the holder could already end the run.

"All take rank 0's" was not enough. A host may return while rank 0 is away, and rank 0 may be the machine that has lost its folder. So a host takes the copy of any host that has settled on one. If none has, the first of
those present decides, once it has heard a majority under `--up`, or every machine in a `run`. A race there can end only in a refusal. A seal that another Python has made again keeps its first identity for this comparison.

## Cost

Interpreted, in CPU time, four times each in turn, on a busy machine:

| | Before | After |
|---|---|---|
| A call of `examples/cut_by_level.py`, with its checks | 16.4 to 18.5 µs | 18.3 to 20.4 µs |
| The first planner with that policy | 0.01 s | 0.08 to 0.13 s |
| Modules that `sim` imports, with no own code | 416 | 392 |

`sim`'s traces are the same to the byte, with that policy and with none. The code is hardly shorter than the guess, though we had hoped so: about 1,740 lines in all, for 1,840.
But none of it decides whether something has changed.
