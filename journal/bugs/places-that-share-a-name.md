# `import` fused places that share a name

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A line of 1,100 km with two places called `fork`, each with its own id, came out 120 km long. The finder saw it
in 26 of 39 published national maps.

**Cause.** Maps and lists dropped an end's id whenever it had a name.

**Fix.** `networks/places.py` decides for both which ends are one place. Different ids are different places. A name without an id
is refused if its fibres end over 50 km apart, and so is an id with two names.

**What else was tried or thought.** Joining an end to the point with its id alone is wrong too, since a feature's id is often a
mere count. The point's name must agree.

**Cost.** A few files that used to be imported are now refused.

**Test.** `tests/networks/test_misread_files.py`.
