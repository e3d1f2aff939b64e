# A length that was not understood gave way to the straight line

**Found by.** An outside check of imports.

**How it showed.** A list with positions and a column `Length (kilometer)` gave 11 km for a fibre of 40. The column was only named
among those ignored.

**Cause.** An earlier fix took the singular spellings out of the units, so that a bare `Kilometer` column would not count. And the
guard for attributes that may be lengths acted only where there were no positions.

**Fix.** Every spelling is a unit, and the singular ones only do not count alone. A number that is called a length or a distance,
and was not read, stops the command whether or not there are positions.

**Cost.** Such a file now needs `--length` or `--km`.

**Test.** The last three in `tests/networks/test_ordinary_lists.py`.

**What the fix got wrong.** An outside check of it found that it missed `Route km`, and any link with a delay of its own.
