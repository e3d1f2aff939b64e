# Long chains stayed on timetables, and lost swap-asap

**Found by** an outside check of `generate chain --physical` against forced settings.

**How it showed.** Twelve hops gave 7,100 pairs a second where `greedy` gave 20,700. Sixteen good links gave 5,300 where swap-asap gave 15,600.

**Causes.** The choice was weighed for at most 64 wanted pairs, at which the clients' own wait limits both kinds of plan.
And a wide circuit spent its share of a race's events while it was still filling. With no pair, it dropped out.

**Fix.** Demands are also weighed at 128, 256 and so on, once a site has so many. A rehearsal that runs out of events may take a whole round's to play for twice the time of a first pair. One that has not filled by then counts as no evidence, so its formula stands.
The two chains give 20,200 and 15,800.

**What failed.** With only that, `line8` went over to circuits at 256 pairs, and 300 clients in a hurry got 1,545 pairs a second for 1,720. Their open requests hovered around 256, so chains and circuits were in each other's way.
The circuit had won by an error: a race's short rehearsals count the first burst of pairs, and made 1,960 of its 1,690. Beyond 64 pairs the rates alone decide, so a circuit must now also win by a long rehearsal.

We first let every rehearsal play for so long, also one that had its pairs. That moved `line8`'s planned rate by 0.2%, which was enough to change the seeds on which a light crowd starves there. Nothing needed it, so we took it back.

**Cost.** That long rehearsal is the one of `plan`'s estimate. It is made only for two sites with over 64 pairs wanted whose circuit seems to win.

**Tests.** `test_clients_that_fill_a_long_or_wide_chain_get_circuits` and `test_a_long_chain_of_good_links_keeps_swap_asap`.
