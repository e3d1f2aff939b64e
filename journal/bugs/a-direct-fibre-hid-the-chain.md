# A direct fibre hid the chain beside it

**Found by** an outside check. A chain gave 2,083 pairs a second alone, and 580 once a direct fibre was added.

**Cause.** Both searches for another route, the planner's first and a busy site's, make the relays of the known routes dearer. A direct link has none, so they found it again and gave up.

**Fix.** Both avoid a direct link that they have. A site that fills one counts its ends as full, so another route is taken if it needs less of their memory time. The two routes give 2,322. It costs nothing.

**Tests.** `test_the_chain_beside_a_direct_link_is_found`, and `test_the_default_keeps_the_rules` for `two_routes`.
