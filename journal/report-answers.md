# Answering a researcher's next question

[A simpler report](simpler-report.md) replaces what this says of margins and Matplotlib's layouts, and
[who is served worst](who-is-served-worst.md) what it says of that ranking.

## The problem

Tried in a browser as a new user would, the [first page](report-page.md) gave the verdict and the rate, and then ran out.
It did not say who suffered, what a fault cost or why a pair was void, and it could not compare runs. Its figures were
11 inches wide in 9-point type, which is under 3 points in a paper's column, and on a phone they scrolled sideways.

## A phone and a paper's column are the same width

A column is 3.4 inches, and 8-point type drawn for it comes to 10.6 pixels on a phone 360 pixels wide. So each chart takes
a width and is drawn twice, at 3.4 and 7 inches. The page holds both and CSS shows one; `--figures` saves the same two.
One narrow drawing would have been half the work, but on a desktop its type would be twice the size of the page's.

The price was size. With its CSV files, `continental`'s page went from 0.6 to 1.26 MB, and with 211 faults to 2.20 MB.
Cutting coordinates to a hundredth of a point, dropping indentation and merging overlapping faults' bands took that to 1.74 MB.

Margins, keys and the map's labels are laid out from our own measure of the text. Matplotlib's layouts cannot be used,
because the browser sets the text, in fonts that Matplotlib may not have. A character that DejaVu Sans lacks counts as
1.15 em. Long names are wrapped, never cut, and the map grows until the busiest nodes' names fit. The test asks Chromium
for the box of every label at three widths, and fails if one is over another, cut off, or under 10 pixels.

Two faults showed only in screenshots. A line to a label ran through another node, and seemed to name it. And an imported
network puts a site and its relay in one place, so the site's square hid the busiest relay.

For PDF, the first search for a missing letter looked in each font file. Matplotlib then chose another file of that family
and drew a box, with no warning. The search now asks Matplotlib which file it would use, for plain and for bold.
Embedding a CJK font is slow: 16 such PDF files took 18 s.

## Why a pair is void: checked against the messages

Traces hold no messages, so the sentence is inferred from the last record that each end made. To see whether it is true,
we logged every confirm and report that the ends really handled in `sim`, and held the sentences against that log.
The first wording failed in three ways, among 627 void pairs of `amnesia` and `crash8`:

| The sentence said | What had happened | Pairs |
|---|---|---|
| An end crashed before it had the confirm. | It had it, and was waiting for the planned opening. | 2 |
| Neither end's confirm arrived. | One had. That end's own would have been late, so it sent none and stayed shut. | 10 |
| A `measure` pair opened at neither end. | Such a pair leaves no record of opening; the commit is all that it needs. | 182 |

The log showed the first two, and reading the sentences the third. Now a crash is blamed on a missing confirm only if the
other end had already opened. Otherwise the sentence says only what the records show. On four fresh seeds, with strict,
leased and greedy settings, the log contradicted none of 751 sentences.

The sentence needs only the two ends' traces, so the page gives it for 200 pairs and reads each site's trace once.

## What a fault cost: two definitions that were wrong

The audit's tables hold no routes. But a target's own trace names every chain that passed through it, so one trace a target
shows whose last five pairs went that way. Five, because two sites may use several routes in turn.

The first definition counted two sites as hit if a request of theirs still needed a pair. On a chain whose only route was
dead for 300 ms, that found nobody: both clients' pairs were made already, and they were waiting for the ledger.
So any open request counts.

The second counted only time with a request open, so that idle sites would not inflate the figure. But that also left out
the time after a refusal or an expiry, which is the worst service of all. Now the clock stops only while every request has been delivered.

"Served again" needs a pair that was begun after the fault's start. An older one may be delivered a millisecond into
the fault, and would make it look harmless.

## Comparing runs

A comparison of scenarios cell by cell would show `hardware.relay_memories` once, and then again for every relay. So a cell
that equals its default counts as "the default". Tables of equal length are compared by column, and others by their length.
With one or two differences, the charts' keys spell them out, so that a figure makes sense without the page.

## Time

The aim was `continental`'s page within 5 s. `benchmarks/report_page.py` at 9e4897f, on four cores of a 32-core machine with a
load of 28, gave a median of 3.6 s from the audit's tables (2.9 to 3.7), and 9.5 s for a first report (9.4 to 10.7).
So the aim is met only without the audit, which takes the other 6 s. `sim` and `run` could keep their own audit's tables,
but every run would then pay for writing them, for a page that it may never need. That was not built.

With 211 faults the page took 7 to 9 s from the tables. A fault's cost takes about 20 ms, in passes over all pairs and requests.
