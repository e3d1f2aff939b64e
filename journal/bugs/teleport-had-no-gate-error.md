# `teleport` had no gate error with a `keep` pair

**Found by** an outside check of the clients, as a lead.

**How it showed.** With `swap_error = 1` at the sender, no state of 40 arrived wrong over `keep` pairs. Over `qubit` pairs about half did.

**Cause.** A `qubit` pair is teleported by the processor's gates. The memory's own Bell measurement had only the readout error.

**Fix.** The site draws the gate's error for that too. So teleportations over `keep` pairs are now noisier where a site has a `swap_error`.

**Test.** `test_a_teleportation_has_its_sites_gate_error_with_either_kind_of_pair`.
