# A cell that showed 850 m was read as 850 km

**Found by** an outside check of a researcher's use.

**How it showed.** The workbook and its CSV export gave different networks.

**Cause.** Of a number format, only the percent sign was read.

**Fix.** A word that the format writes after the number is its unit, and an unknown one is refused. Commas that show thousands are applied.

**Cost.** None. An OpenDocument format's scaling is still not read.

**Test.** `tests/networks/test_misread_files.py`: `test_a_cell_has_the_unit_that_its_format_shows`.
