# `import` built a network far past its limit before it refused it

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A list of four million fibres used up 2 GB.

**Cause.** The limit was checked on the finished graph.

**Fix.** A list is read only a little past the limit. GraphML and GML are counted before they are parsed, and JSON before a graph
is built.

**Cost.** None.

**Test.** `tests/networks/test_misread_files.py`.
