# `plan` multiplied the ceiling of a small network

**Found by** an outside check with a trace of 80,000 requests on `line8`, each with its own deadline. `plan` printed a ceiling of 6,596 and 93% served, for 1,728 and 25%.

**Cause.** It stopped after 20,000 kinds of request, and divided their ceiling by their share of the demand, as if the rest ran on other nodes.

**Fix.** The kinds that were planned between two sites stand for all of those sites' demand, within the same programme. Every pair of sites has 16 kinds planned before any has more, so only whole pairs of sites are ever left out. It prints 1,728 and 25.5%.

**Cost.** The first kinds in a trace stand for the later ones. `--whole` plans them all.

**Test.** `test_many_kinds_of_request_between_the_same_sites_share_one_ceiling`.
