# A NetQASM array was printed as its address

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. The run's data was gone, with status 0. NaN was printed as invalid JSON.

**Cause.** Whatever the printer did not know went through `str`.

**Fix.** `values.for_json` writes out arrays, tables, data classes, sets and any iterable. NaN is text, as complex numbers are. An object with no text of its own is refused by its type's name.

**Test.** `test_results_are_whole_and_are_json`, in `tests/client`.
