# An imported network's own demand was partly refused

**Found by** the suite, once `confirmed` was the default.

**How it showed.** Three of Abilene's clients got `too_far`.

**Cause.** The draw asked for `keep` pairs up to a round trip of 50 ms, and one of 49.6 ms left no time for a confirm.

**Fix.** The limit is 45 ms. On eight networks, every other such route up to 49.5 ms was served.

**Cost.** A network with such routes draws other demand from its seed than in 0.4.0.

**Test.** `test_a_new_networks_own_demand_is_served`, which again runs Abilene with the defaults.
