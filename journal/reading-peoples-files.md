# Reading people's files

## The problem

Scenario tables come out of spreadsheets in many countries. A file that is refused costs its author a minute.
A file that is misread gives a wrong figure in a paper, and the audit cannot notice: the promises hold just as
well on the wrong network. So the rule is: the same scenario as the clean file, or a message with the line.

## What was chosen

- **Own column rules on the standard `csv` module.** We considered decoding rows straight into the model with
  msgspec, and a data-frame reader; neither was built. The first gives no suggestions and no decimal commas.
  The second guesses types, so a node named `NA` or `007` changes, and it loses line numbers. One rule for each
  key serves TOML values, `--set`, cells and graph attributes, so a range is written once.
- **The header finds the delimiter.** We know the column names, so the delimiter and the header's line are the
  ones that name the required columns. Sniffing from the data has to guess in exactly the common case,
  semicolons with decimal commas, where both characters appear on every row.
- **`1,234` and `1.234` need evidence.** They are read as decimals only if the file shows that mark to be its
  decimal mark (some cell like `2,5`), or, for the point, if it is comma-separated. They are never read as
  thousands, even when the other mark is the decimal one: someone who types `2.125` into a German sheet would
  get a delay a thousand times too long. The price is that a quoted `"10,000"` is refused, with the fix.
- **Unknown columns are errors.** Skipping them is friendlier until the column is `success` or `fidelity`, and
  every link silently takes the default. Columns of notes, and headings that start with `#`, are skipped.
- **UTF-8 only.** A wrong guess at an encoding gives names that match nothing, or differ between files.
- **One canonical order.** Nodes are sorted by name, links are turned so that a < b, and all rows are sorted.
  Node numbers decide random draws and which end is the sequencer, so without this, sorting a sheet changes a run.

## What we got wrong

We rewrote a small scenario's five files in 288 ways (encodings, delimiters, titles, number formats, damaged
cells) and compared each loaded scenario with the clean one. One was misread silently. Rows that began with `#`
were skipped as comments, and a spreadsheet writes a failed formula as `#DIV/0!`: a request whose `at_ms` had
failed simply vanished. A comment is now `#` and a space, or a `#` line with no delimiter. Every other variant
gave the same scenario, was a real change, or was refused with its cause. 35 variants of a JSON and a GraphML
file showed no misread.

Skipping a title has a trap of the same kind. Sorting a sheet can move the header into the middle, and the rows
above it would pass for a title. A line above the header that reads as data is therefore an error.

## Overriding a default after it has been filled in

`hardware.link_success` is a default for empty cells, but the engines want links with every value filled in, and
a run folder stores that form. A sweep, or a repeat of a run with `--set`, has to know which cells were empty.

| Option | Why not, or why |
|---|---|
| Copy the source files into each run folder | More files for every run, and a scenario built in code has none. |
| Take a cell that equals the default to have been empty | Wrong for a link that says 0.9 when the default is 0.9: it would follow the sweep, though from the files it stays put. |
| The same, plus a list of just those cells (`Scenario.pinned`) | Chosen. The list is usually empty, and a scenario alone is enough to rebuild its source. |

Overriding, writing and repeating a run then share one path: scenario to source, and source to scenario.

## Speed

Times are rough: one process on a shared machine, medians of 5 to 7 loads, and single loads for the trace.

| Input | First version | Now |
|---|---|---|
| `continental` | 23 ms | 18 ms |
| Generated mesh, scale 1 | 32 ms | 22 ms |
| Generated mesh, scale 10 | 759 ms | 337 ms |
| Trace of 1,000,000 rows | 22 s | 7.6 s |

Each distinct spelling in a column is checked once, which is why the first version was already quick. But ten
times the network took 24 times as long. The second column has the garbage collector paused during a load, flat
sort keys, a short cut for ASCII text and an early end to the search for the decimal mark; we did not time these
apart. It is still 15 times as long for 10.3 times the rows. A trace past the limit is refused in 0.5 s, by
counting lines before any is parsed.

## Importing graphs

Endpoints carry no transit, so turning a town of SURFnet into an endpoint would cut the rings through it. Each
site is a new node beside its town's relay instead, and takes the town's name, because that is the name that
people type. Lengths are never taken from `pos` or `weight`: in the TopoHub collection alone, `pos` is in degrees
for some networks and in plane coordinates for others. All 347 of its real networks import. Ten of them, from
SNDlib, had links too slow to join any two sites, and at first got no demand at all; they now get demand, so that
a run says why nothing is delivered.

What graph files taught us later is in [importing-graphs.md](importing-graphs.md).

## Headings with a hash, and times that are rounded

Skipping every heading that starts with `#` was a silent misread after all: people write `# memories` for "number of
memories", and NumPy writes its whole header as `# name,role`. Always reading such a column would be as wrong for
someone who switched `# link_success` off, as the docs had told them to. So since 9704135 a count or a required column is
read, another known column or a near miss is refused with both remedies, and the rest is skipped with a note. The same
search found two more silent drops: a heading of symbols only, such as `%`, and a first column with no heading that held data.

A delay of 0.0004 ms was simulated as 0.001 without a word. Refusing it would break scenarios that the docs allowed, and
would leave 0.0015, which is a third off and is 300 m of fibre. Any time that rounding changes by more than 1% now gets a note.

## All that is read, and all that is refused

Files are UTF-8. These all read the same as a clean file:

- a byte-order mark, and any kind of line end;
- commas, semicolons, tabs or `|` between cells, with or without quotes and spaces;
- decimal commas, `1 234`, `1.234,5`, `90%` for a probability, and a cell that repeats its column's unit, as `1.5 ms` does;
- headings in any letter case, such as `Delay AB (ms)`; composed or decomposed accents;
- a title above the header, empty rows, comment rows that start with `# `, and a repeated header;
- a first column of row numbers with no heading, and columns headed `#`, `notes`, `comments`, `remarks` or `description`.

These are refused, with the line: another encoding, any other unknown column, a value under no heading, data
above the header, and `1,234` or `1.234` where the rest of the file does not show that its mark is the decimal one.

A `#` in front of a heading can mean several things:

| Heading | Is |
|---|---|
| `# memories`, `# clients`, `# of pairs` | Read. The `#` means "number of". |
| A required column, as in NumPy's `# name,role` | Read. |
| Another column or a near miss of one, such as `# link_success` | Refused, since it may be switched off on purpose. Remove the `#` to use it, or head it `notes`. |
| Anything else, or a column that also stands there without the `#` | Skipped, with a note on standard error. |
