# NetQASM could not ask for `leased` pairs

**Found by** an outside check of a researcher's use.

**How it showed.** On `skew12`, an application that 0.4.0 ran was refused as `too_far`, with advice that it had no way to follow.

**Cause.** Under `auto`, an outside request must now say `confirmed: false`, and the adapter never did.

**Fix.** `--leased` says that, and the refusal names it.

**Cost.** Such a command needs the option.

**Test.** `test_an_application_gets_leased_pairs_only_if_it_is_run_with_that_choice`.
