# A crowd with short deadlines left its route half idle

**Found by** a tester of [the fix for urgent requests beside far bulk](urgent-beside-far-bulk.md), which had caused it.

**How it showed.** On `line8`, 300 clients with 300 ms deadlines ran beside two of bulk from the far site. In 7 of 29 seeds the route gave 719 to 1,225 pairs a second, for 1,720.

**Cause.** The far site held a start for every declined booking whose deadline was near, which was true of the whole crowd. With the holds switched off, the old figures came back.

**Fix.** It holds none while either site keeps requests waiting for admission.

**Cost.** Under such overload, an urgent request gets no hold at the far site, as before that fix.

**Test.** `test_bulk_from_the_far_site_costs_a_crowd_in_a_hurry_no_pairs` in `tests/faults/test_priorities.py`.
