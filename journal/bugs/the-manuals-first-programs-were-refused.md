# The manual's first programs were refused

**Found by** an outside check of the clients, which ran them as written.

**How it showed.** The first Python examples of clients.md and programs.md ended in `too_far`.

**Cause.** The page starts `skew12`, which is too long for `confirmed` pairs, and those had become the default. The two blocks were only parsed.

**Fix.** The page starts the default network.

**Test.** `test_the_manuals_first_programs_run_on_the_cluster_that_it_starts`.
