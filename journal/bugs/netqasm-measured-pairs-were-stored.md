# `create_measure` stored its halves

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. 17.7% of bits differed where theory has 4.76%, and routes that serve `measure` were refused.

**Cause.** Every request was of the kind `qubit`, since a `measure` request offers only X, Y and Z, from one set for both ends.

**Fix.** Under Pauli noise the correlation along directions a and b is the sum of a[i] b[i] t[i] over the three axes. So each pair is measured along axis i at both ends with the chance |a[i] b[i]|, with one bit flipped if that product is negative, and with the remaining chance one bit is flipped at random. That gives the exact distribution for any two bases. The cost is that one call can make three requests, which together get a larger share of a busy route.

**Test.** `test_measured_pairs_need_no_memory_for_the_agreement_in_any_bases`, in `tests/client`.
