# A workbook's percent cells, errors and stray cells were misread

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** 90% under `Success (%)` became 0.009. `#N/A` was read as an empty cell, so a length was made up or a fibre
dropped. One cell at XFD3000 took 19 s and 2 GB.

**Cause.** The library gave values without their formats, gave errors as empty text, and laid each sheet out as a full rectangle.

**Fix.** `networks/workbooks.py` reads row by row, with openpyxl, xlrd and expat. A percent cell is a `Percent`, to which no
heading's unit applies. An error is its text, as in a CSV file, and so is a formula that was saved without its result.

**What else was tried or thought.** python-calamine can keep errors, but gives no formats and no sparse rows. Refusing every
number up to 1 under a percent heading would have refused ordinary files.

**Cost.** Two dependencies in place of one. An xlsx file is read twice, to tell a missing result from an empty cell. A workbook in
Strict Open XML must be saved as a plain one.

**Test.** `tests/networks/test_misread_files.py`.
