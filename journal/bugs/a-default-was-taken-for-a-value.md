# A default was taken for a value

Two runs differed only in `load.pairs`, which no row of their demand used. Their comparison listed "demand: pairs" as a difference.

So that a changed default would show once and not again in each table, a cell that equalled its default was replaced by a marker.
A row that asked for 3 pairs was then "the default" in one run and 3 in the other. The same happened to `node.*.fade_ms=50`
beside a default of 50, and a value with no effect, such as a site's `swap_success`, counted like any other.

A column now differs only if the values that its rows really had differ, and the marker only decides whether the default's own line
has said so already. A key that no row uses reads "unused".

`explain` had a fault of the same kind. A void pair that never opened has no load time, which was filled in as infinity, so it
counted as later than the dropped traces and was offered first. `explain` now looks a pair up in the traces before it offers it.
