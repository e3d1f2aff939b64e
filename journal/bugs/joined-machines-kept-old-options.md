# Machines that had joined kept old options, and blocked the start

**Found by** an outside check of the operator's tools.

**How it showed.** Three first machines were started again with another `--speed`. The two that had joined were turned away, and `--join` takes no such option. Three of five cannot start.

**Cause.** Such a machine read its options from its own folder.

**Fix.** Until the council lets it in, it takes the options of a host that is at work, or else of the first that it hears (`cluster/host/offered_options.py`). It then takes its seat anew, as after a restart.
Our first idea was to ask the contact once, at the start. But the contact may start later, or have been drained.

**Cost.** None that we measured.

**Test.** `test_a_machine_that_has_joined_takes_the_options_of_the_next_start` starts that machine first.
