# A scenario was written with a function that nothing could load

**Found by** an outside check of the researcher's tools. No other process could run it.

**Cause.** A script's function has a name only in its own process.

**Fix.** Writing it is refused, and `buy` refuses before its search.

**Test.** `test_a_function_that_no_file_can_name_is_not_written_as_a_name`.
