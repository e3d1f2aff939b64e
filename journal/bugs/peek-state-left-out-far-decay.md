# `peek_state` left out the decay of qubits at other sites

**Found by** reading, and listed as a known issue.

**Cause.** Each site draws its own qubits' errors when it next uses them, and the qubit server knows no clock.

**Fix.** The server keeps the time up to which each qubit has had its errors. The site that looks draws the missing errors from the other site's hardware, and applies them to its answer alone, so no bit changes.
It also no longer draws errors for every qubit of the site, which was work that grew with other clients' qubits.

**Cost.** A second call of the server if the site's own qubits in the state have aged. The errors of far qubits are drawn anew for each look, so only averages agree with later bits.

**Test.** `test_and_also_of_those_at_another_site` in `tests/gateway/test_processors.py`.
