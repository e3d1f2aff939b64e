# The fixes for misread files misread some ordinary ones

**Found by.** An outside check of those fixes, against the last release.

**How it showed.** A town was split in two because one column had its id as `2` and the other as `2.0` or `-`. `Last mile length`
was read in miles. Fibres labelled `#1` and `#2` beside `spare` were taken for comments, and an operator called Total for a total.
A workbook with an odd fill, a point that was given twice and `Length at 1550 nm (km)` were refused.

**Cause.** Each new rule had been tried only on the files that needed it.

**Fix.** Ids are compared as whole numbers where they are such, and a word for none is no id. A wavelength and a last mile are no
units. A marked number or colour is a label unless the other rows have bare numbers. A row between two known places is a fibre,
and one that could be either is refused. openpyxl gets a workbook without its fonts, fills and dates of saving.

**Cost.** A list in which `02` and `2` are different places is refused.

**Test.** `tests/networks/test_ordinary_lists.py`. An `.xls` cell with an impossible date no longer gives a traceback, which has
no test, since nothing here writes that format.
