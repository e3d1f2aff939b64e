# A dropped parallel fibre lent its values to the kept one

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A fibre of 20 km got the fidelity, loss and modes of a parallel one of 90 km.

**Cause.** One merge served both parallel edges and the two directions of a link, and filled each one's gaps from the other.

**Fix.** Of parallel edges one is kept whole. Only the two directions of one link are joined.

**Cost.** None.

**Test.** `tests/networks/test_misread_files.py`.
