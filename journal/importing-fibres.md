# Importing lists and maps of fibres

## The problem

A planner's fibres are in a spreadsheet or a GIS layer, and `import` refused both. Each new reader only makes a graph, so units, lengths and sites follow the rules
of [importing graphs](importing-graphs.md).

## Lists

The scenario's own CSV reader knows its columns, and refuses others. A stranger's list is the reverse: only the two ends must be found. They are the two
headings that differ only in a word such as `from` and `to`. Workbooks go through `python-calamine`, one call for `.xlsx`, `.xls` and `.ods`.

We tried public files, none of which is in the project.

| Files | What they taught |
|---|---|
| GNPy's six workbooks, among them CORONET with 100 nodes and 136 links | Titles stand above the headings. Three sheets name two ends, and only one has lengths. `Distance (km)` is there twice, once for each direction. All six import. |
| The Open Fibre Data Standard's `spans.csv` | Our first reader took a row of data for the headings, because it had the cells `1` and `2`. So would `Node 1,Node 2,40` have been, and a fibre lost in silence. A row with a number is now never the headings. The file itself is refused, with the headings that would do. |

A file's decimal mark could be taken from any column, but a version such as `1.10` would then decide whether `1.234` km is one or a thousand. So each column decides for itself.
A doubtful cell is an error only if it is used.

## Maps: when do two lines meet?

| Option | Why not, or why |
|---|---|
| Equal coordinates | The standard's own example ends its line some 200 m from its node. |
| A fixed distance | What closes a gap in a continental map joins separate buildings of a campus. |
| 1% of the line's length, up to 1 km | Chosen. It needs no option at either scale. |
| Shapely's noding | It joins lines that merely cross, which fibres do not, and would be another dependency. |

A spur often ends on the middle of a straight stretch, with no corner there. So each line is sampled at a quarter of its reach, and the samples are looked up in SciPy's KD-tree.
A line that is cut loses its properties, since a length or a delay of the whole would be wrong for each part. The output says so.

A stated length can be held against the line. One in metres is refused as before. One of less than half the line's is refused too, since a GIS gives lengths in degrees
unless it is told otherwise.

TeleGeography's map of submarine cables became 2,221 relays in 3.3 s. With its landing points added, 21 of those lay on no line. It is in 216 parts, because
the land between landings is not drawn. That is why `import` now says when a network is in parts.
