# The planner never ended on one network in 57,000

**Found by.** A search of 100,000 explored cases, at seed 770057123.

**How it showed.** `sim` used a core for a quarter of an hour inside one `submit`. The release before hangs on that case too.

**Cause.** `choose_hops` picks tries for a chain's cost, works out the cost of those, and repeats until the cost moves by under
1%. Its comment said that each pass can only improve on the last. With whole numbers of tries, and rounds that are charged for
storage, that is false, and the passes went round in a circle.

**Fix.** The passes also end when a cost comes up again. The best pass was already kept, so every plan that was found before is
unchanged. The planner's other open loops were read: `_descend` follows a strict order, and the others count.

**What else was tried or thought.** Interpreted stacks showed the timetable search, and were first taken for a slow start. A
native stack of the compiled process named the loop at once.

**Cost.** None.

**Test.** `test_the_planner_ends_where_its_choice_of_tries_goes_round_in_a_circle` in `tests/faults/test_explore.py`.
