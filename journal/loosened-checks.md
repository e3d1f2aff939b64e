# Checks that were loosened

A model that wrote none of the code listed 18 commits that had loosened a check after a failing run. Another then ran the old form of each
check on today's code, where that was possible, and read every test, model and rule of the witness that changed between a64d9e7 and ca215fe.
The rule is that a fault test's limits, timing, workload and seed do not change, and that a wrong test is replaced by one as strict.

| Commit or place | What changed | Verdict |
|---|---|---|
| **Before a64d9e7** | | |
| 168b2a6 | The witness excused a use just after the other end's `lease_over`. | Put back, and [the system fixed](bugs/lease-over-too-early.md). |
| fee5337, 7fb8e97, 9257bd8 | A forwarded submit could be accepted after its refusal, and such clients became an option. | Put back, and [the system fixed](bugs/refused-then-accepted.md). |
| 572c15b | The explorer's `idle route` check skipped a ledger whose sites had ever both lost a disk. | Too wide. It now skips one only if both were lost at once. 582 cases that lose two disks pass. |
| db8a98e | A request after expiries had only to be accepted, not delivered. | Put back. Three of its four cases pass, and the fourth is an expected failure. There the request is delivered in 6 of 8 seeds on a fresh route, and in 2 of 24 runs just after expiries. |
| 936bb7e | A test of shares got another workload. | The old one passes, and runs beside the new. |
| 3b316d5 | The ring ran for half as long, a choice was tested with more memories, and an estimate with `calendar` only. | The first two run in both forms. The third is about timetables, which `auto` no longer chose there, so the old check was wrong. |
| 429002e | A test of refusals named `calendar`. | The old check was wrong: circuits serve that route, so nothing is rightly refused. |
| c88e099 | The explorer's tight circuits got a quicker disk. | That bounds a search's time. 211 cases pass with the old disks, and a test now keeps 30 such seeds. |
| 1144544 | The explorer's client reads before it hangs up. | The old client was wrong. It threw away an `opened`, which is never sent again. |
| 4225af4 | A test at real time asks for a longer hold. | The old test was wrong. It broke the manual's rule for `hold_ms`, and so measured the machine. |
| 7ce749f | The witness waits for shares for as long as pairs come. | The old check was wrong. No rate is promised, and the shares are judged as before. |
| b0367d5 | The slow machine may rest, and its story is half as long. | The old check was wrong, since the manual lets it rest. The shorter story leaves less time for the move. The witness cannot tell a rest from a host that never joins. |
| 5b5b9a9 | The witness does not cancel its own probes, and rereads long histories less often. | The first was the witness's own mistake. The second is still lighter than it was. `tests/gateway/test_history.py` has the [bugs of long histories](bugs/history-pace.md). See the run below. |
| 1a0d1f9 | The witness stops its load after 10 s of waiting for progress. | A refusal as `overloaded` is no outage, so the old check was wrong. The starvation that it hid is an expected failure in `tests/faults/test_limits_of_runs.py`. |
| 68fb143 | Runs of machine faults have no node faults by default. | Still lighter than it was. Three checks then print `excused`, and `--seconds 5` brings them back. See the run below. |
| 3b7ca0c | Older tests switch takeovers off. | They test a machine that returns to its own nodes, which a takeover would prevent. Takeovers have their own tests, and the witness's `stale-mirror` story held in one run with them on. |
| 59fb54c | The explorer let the planner's estimate excuse the planner. | [Mostly mended](bugs/explorers-false-alarms.md). The planner still decides for routes that need purification or a tight plan. |
| Eight `idle route` alarms | | [False, and mended](bugs/explorers-false-alarms.md). |
| e5d0cdb, 6891c60 | The manual dropped its bound on shares, and the warning that `shares` often fails. | The first sentence has since gone with [its cause](exact-shares.md), and the check of shares was not changed. |
| Disks lost only by `fault` | | `tests/cluster/test_real_disks.py`, `test_io_errors.py` and `tests/faults/test_untrusted_checkpoints.py` now lose real files, fail other calls and try persistent ids. |
| Sleeps in `test_coming_back.py` | | Kept. They only make a bad order of waking likely, and the assertion must hold in any order. |
| `Rig.expect_speed` | | Kept. It waits up to four minutes for one good reading, and a real pace cannot be tested without real time. |
| The manual's contradictions | | The page on faults names the two faults that cost a promise. The limit of 60,000 pairs is a scenario's. `--resume` refuses folders of 0.1.0, which the other commands open. |
| **Since a64d9e7** | | |
| `test_fidelity.py` | Better memories were compared for each grade, and no longer under the default. | Loosened. The old comparison is back as an expected failure: a later fade can turn `leased` pairs into `confirmed` ones at a quarter of the utility. |
| `test_explain.py` | A one-sided pair was drawn for `leased` pairs only. | Loosened. Put back, and [the diagram fixed](bugs/lost-confirm-not-drawn.md). |
| `test_lease_guards.py` | The guard "a second commit is no confirm" was deleted, though its code remains. | Loosened. Put back. |
| `test_hard_scenarios.py`, `test_sharing_circuits.py` | One case of each got a longer run. | Both originals were kept as expected failures. |
| `test_failover.py`, the agreement's guards and transcripts, planted bugs, `test_ends_that_differ.py`, `test_encoding.py`, `test_requests.py`, `lease.pml`, `circuit.pml` | Falling back to `leased` is gone. | They pinned [the old wrong behaviour](bugs/pair-the-other-end-never-received.md), and were rightly replaced. The detour's test runs longer, to see the repair. |
| `test_write_log.py`, `test_write_log_live.py`, `test_machines.py` | A deleted file was an empty disk or a violation, and is now a recorded loss. | They pinned the old wrong behaviour. The second now also demands that there is no violation. |
| `test_bad_input.py`, `test_stored_folders.py` | `1,001` beside `12.5` was refused, and a cancelled request's wait had no "at least". | They pinned the old wrong behaviour. |
| The witness's `lease_over`, `asked_for` and `agreement`, and `test_membership.py` | Exceptions were removed. | Stricter. |
| All others | New cases, renamed functions, and mocks with new fields. | As strict. |

**The run with the witness's old load.** One run of `stale-mirror` with an episode had the full rereads, no end to the load, and `--seconds 5`. Every check held, and the cluster
served within 13 s each time. One run does not show that this load always finishes in time, so the defaults stay.

**What we learnt.** Two of the three loosenings since a64d9e7 were a setting added to a test so that it went on passing. Running the old form is cheap, and found one bug.

**A notice that is kept.** `test_word_of_missing_messages_is_kept_like_a_message` asked twice on one connection and expected the same answer, which was [a bug](bugs/pipelined-receives.md).
It now gives the first answer back with `withdraw`, and expects the same.

**Two programs that ended together.** In `test_a_program_sees_the_same_at_any_speed_and_on_any_machines`, both programs happened to end in the same microsecond. Now that
[the sequencer is told last](bugs/far-site-did-not-know-an-accepted-request.md), the first to end stayed attached and stopped the other's time. Both now sleep until one moment, after all that is compared.

## Damage to logs and traces, since ae2e4e60

| Test | Change | Why |
|---|---|---|
| `test_a_log_of_a_newer_format_is_refused` | Its newer log also has another checksum. | A changed format alone is [one flipped bit](bugs/one-flipped-bit-stopped-every-start.md), which must not stop a start. |
| `test_a_batch_with_one_wrong_byte_is_left_out` | A wrong byte in the upper half of the lap's number now costs no write. | It is stricter. |
| `test_a_node_whose_mapped_trace_is_cut_off_goes_on_and_the_audit_sees_the_gap` | It demanded a crash, and now forbids one. | It pinned [the bug](bugs/an-emptied-trace-crashed-its-node.md). |
| `tests/copies/simulator.py` | It has more faults and the real heir, so each seed gives another schedule. | Its seeds and least counts are the same, and each removed rule is still caught. |

## The default of `commit`, since ae2e4e60

Tests that relied on `auto` now name it, with the same limits. Among them are the two that count `crowd300`'s starved clients under `sequential` circuits, where `confirmed` refuses 90. `test_audit_summary` demanded that a client that is refused for good does not count as starved, which was [a bug](bugs/those-who-got-nothing-were-left-out.md). It now demands the opposite.

## A second reading of the changes since ae2e4e60

A reader who wrote none of them read every change to an older test, model or rule of the witness.

| Place | Verdict |
|---|---|
| The NetQASM rig's budget | **Lighter than it was.** A program's budget now ends only when the test says so. Without that patch, the five tests of `test_netqasm.py` passed in three runs on a busy machine. It stays, since the budget counts wall time, and a stall would decide the test. `test_lockstep.py` has the real budget. |
| `test_random_bases.py` was deleted | Loosened, since nothing checked any more that the two ends' bases differ. `test_each_end_draws_its_own_random_bases` does so now, and `test_a_run_repeats_from_its_seed` has the rest. |
| `MAY_SPOIL` in `council.pml` | The older cases lose no state. But its exception for an election hides a loss in the new case of two voters that become three. `SPOIL_IN_AN_ELECTION` now shows that, as an expected failure and a known issue. |
| Which folders the council's simulator spoils | Stricter. In 300 schedules it allowed all 850 faults that the old rule would have, and 190 more. |
| The council's removed rules | As strict. Two went with their code, and the rules that took their places are removed in turn. The stories of both remain. |
| The copies' simulator and model | Stricter, since an heir can now be stopped between any two steps. |
| Tests that name `commit=auto` or `confirmed=False` | As strict. That was the default, so their inputs and limits are the same. The explorer still draws all three settings. |
| `test_pairs_without_verdicts.py` | It deletes the notes that now mend a plain crash, and keeps every assertion. Its closing `xfail` only labels the bug that those assertions pin. |
| `test_backup_command.py` | As strict. The backup is held at the same point, after its time is chosen. |
| The tests of damaged logs and traces above, of starved clients, of a restored token, of a link that dark counts drown, and of a report's verdict | They pinned the old behaviour, and demand the new as exactly. |
| `test_waiting_submissions.py`, `alerts_test.yml`, and the comparisons of settings | Stricter. |
| All others | New cases, moved helpers, and waits that assert nothing less. |

## Tests that were eased between df732b1 and ae2e4e60

| Commit or place | What changed | Verdict |
|---|---|---|
| `test_partial_cuts.py` | With one broken wire, only two of four survivors must keep their nodes. | The old check is wrong now. The manual says that one end of such a wire is taken over, and the old form failed so in three runs of three. The new one cuts all traffic and not only heartbeats, and demands the same processes. |
| dac98126 | A second heir may wait for the first. | The old check was wrong, since an heir that ran without the only copy would lose data. The ledgers are checked as before. |
| d7e3c15e | Only the tunnel is paused, and not its machine. | The old test was wrong, since one of two machines may not serve. The submit is held back as before, and the answers must be the same. |
| 5b516aca | Either end of a broken wire may be left out of a `run`. | The old check was wrong, since no end is promised. All three hosts must now give the results of `sim`. |
| 692f245e | Nodes could be moved for shorter and smaller differences. | All four old cases were already back, and pass. |
| f93256d5 | Seven tests keep their holders in place. | **Lighter than it was**, but kept. Their 14 cases passed once without it on a busy machine. A slow sync moves the copies, and the test then harms the wrong machines, as happened once. The copies' simulator moves holders under faults. |
| e66b2199 | Waits became longer, a client runs in lockstep, and Hypothesis draws the same examples each time. | The old tests measured the machine, and the assertions are the same. Fixed examples find less over many runs. The copies' rig no longer takes a slow holder for a silent one, except where that is the story. |
| da57e2c8 | A switch's rate leaves out its first two seconds. | **Loosened.** The old form gives 210 pairs a second and needs 220. It is back as an expected failure. |
| f85614fa | `plan` was tested at a deadline of 50 ms and not 60. | **Loosened.** At 60 ms it estimates 3%, and no request is delivered. That is back as an expected failure. At 65 ms it estimates all, and 1 of 32 is delivered. |
| f85614fa | The choice of circuits was tested with 6 memories and not 8. | The turning point moved. Both are now tested. |
| 1ec3b7c0, 98c3874e | The deadline that leaves no time for a confirm fell from 38 ms to 31. | The old check is wrong now, since a confirm fits. 32 and 38 ms are back, and must give `confirmed` pairs. |
| 1ec3b7c0 | A restarted node's rate is compared over five seeds. | The old check was wrong, and fails in two of six cases. Over 15 seeds, single runs differ by up to a third, and the means by 2% at most. The new one bounds both the sum and the worst run. |
| 1ec3b7c0 | Transcripts, guards, planted bugs and the ledger's model follow the earlier sends. | As strict. Each rule that was dropped has a successor whose removal is caught. Only a forged `SUBMIT` may give one more finding in rounds. |
| 98c3874e | Urgent requests beside bulk were tested with tries that never fail. | Loosened, and the old form still fails. It was already kept as an expected failure and a known issue. |
| 98c3874e, 2fcf60dd | A wait that `buy` cannot reach, and a route too slow for its deadline, were made harder. | The old inputs are served now, so they no longer reach the refusals that are tested. The assertions are the same. |

**Five stories had lost their tests.** `tests/cluster/test_comings_and_goings.py` has four: a host that waits to join, a last run's host on the port, a returned machine's disks behind a link to another file system,
and `up` during a takeover. `test_nothing_real_leaks.py` has the TCP reset. The system passed all five unchanged. Disks that are themselves a mount point still have no test.

## A second reading of the changes since f01f8214

A reader who wrote none of them read every change to an older test, rig, model, planted bug or draw of the explorer, up to 275b94ce. Where a check seemed lighter, its old form was run.

| Commit or place | What changed | Verdict |
|---|---|---|
| 53141462 | `test_forgetting.py` lost its rolling restart and its check of faults. | **Loosened, and the long form failed.** It is back, and [the backup is fixed](bugs/a-backup-in-the-first-round-of-the-audit.md#a-backup-after-a-rolling-restart). |
| e6d863b6 | `test_no_delay_takes_a_pair_below_its_minimum` needed its 50 pairs from two seeds, not one. | **Loosened.** But the old floor was luck: in the slowest case the release passes it for 2 of 16 seeds. The means are 45 pairs then and 49 now. Two seeds must now give over 75. |
| e6d863b6 | The test of a lost message in a purification asked for 10 pairs, not 3. | The workload changed. The old one reaches the cut-off for 9 of 16 seeds in the release and 8 now, and seed 1 is no longer among them. It is back, over twelve seeds, beside the new. |
| e6d863b6 | The expected failures of seeds 25 and 98 in `test_final_refusals.py` were deleted. | **Loosened.** Both pass now, and are back as passing cases. The new expected failures, 129 there and 53 in `test_accepted_requests.py`, also fail in the release. |
| 824313bf | The ceiling of one relay was tested only with `calendar`. | **Loosened.** The old form passes, and both run. |
| 824313bf | The width of a long route's circuit is tested with `order = "nested"`. | **Lighter than it was.** The default books 6 memories where the test asks for 8. Its limits are those of doubling, so it stays, and nothing checks the default's width. |
| 824313bf | Two tests of timetables name `calendar`, and the choice of circuits has another turning point. | They have the same limits, and measure only timetables. The old form of the test of better memories did not finish in the time given, because one plan for links of chance 0.02 now takes 0.2 to 0.7 CPU seconds and not 0.01. |
| f7ad61ea | `store` and its tests are gone, and following two requests in turn is an expected failure. | The feature broke a promise. New tests demand the refusal. |
| 5f292716 | A holder's test waits until the holder is listed, and a stall's test looks only at evictions. | As strict. The test's own council made the race, and the old `records` held only evictions. |
| 8a1df6a1 | `test_pairs_without_verdicts.py` was deleted. | Stricter. Its stories now demand a verdict from the site, and `test_inbox.py` has the client's part. |
| 9a30af4f | The tests of old tokens follow the leader's review. | As strict. The same folders have the same verdicts, though no test asks any more that a verdict stays when the last voter falls silent. |
| ec25ed53, 52ba4c36 | Two tests that are newer than f01f8214 were narrowed: one leaves out a report's routes and map, and one asks for 1,000 pairs and not 100. | The second passes with 100, so both run. The first still fails in its wider form, on a line that names the quickest path and on one unmarked percentage. The map is left out since its rows are of nodes with whole traces. |
| The council's model, `test_wide_hardware.py`, `test_tallies.py` and the explorer's draws | | Stricter. An exception is gone, rates are higher, and the biased noise has its own random numbers. |
| 275b94ce | A test in `test_buy.py` that passed is now an expected failure. | **[A regression](choosing-by-result.md#the-choice-goes-by-the-mean-and-can-lose-the-tail) that has [since been mended](choosing-for-batches.md).** Its inputs and limits are the same. |
| All others | Moved names, and new cases. | As strict. |

## A second reading of the changes since c260f7b9

A reader who wrote none of them read every change to an older test outside the cluster's, the council's and the copies', up to d3247c44, and also `test_codec.py`. Where a check seemed lighter, its old form was run.

| Commit or place | What changed | Verdict |
|---|---|---|
| c8835056 | The light crowd's starved clients were judged by the median of five seeds. | **Loosened.** Seeds 1 and 2 starve 16 and 10, where the limit is 5. Each seed is now judged alone, and those two are expected failures. Of seeds 1 to 12, four are over the limit now, and two were at c260f7b9, one of them with 35. |
| c8835056 | The shares beside heavier circuits were pooled over three seeds. | **Loosened.** In the old form one case gets 1.40 times its share, and the limit is 1.35. That form is back beside the new, with an expected failure. |
| c8835056 | The test of `buy` got a tighter goal, but also ten times the effort. | **Loosened.** With the old effort it buys 155 memories where 2 do, for either goal. That is back as an expected failure. |
| c8835056 | A lone client asked for 25 pairs, not 20. | With 20 it is still never refused, and only too few requests expire. That case is back, and needs one expiry. |
| d7f7d0ac | A route's pairs could exceed its deliveries by one for each client. | The old check was wrong for `confirmed` pairs, which count at the commit. It is back for `leased` ones. |
| 20e52977 | `plan`'s share is exact only under `calendar`, and otherwise within 0.00001. | As strict for timetables. A circuit's chance is never exactly 0. |
| 1ffe3252 | The objects under chosen circuits are counted over 24 s, not 6. | It is stricter for a steady leak, and there is none. Over 96 s the count stays between 1,300 below and 3,700 above its start, with no trend. |
| Tests of a full site | They lower the limit to the old 64. | As strict, and `test_many_clients.py` has the real one. |
| `test_codec.py` | The test of a waiting batch went with its class. | As strict. |
| Guards, planted bugs and all others | They follow new names. | As strict. |

## The cluster, the council and the gateway since 667fe275

A reader who wrote none of them read every change to an older test, rig or model up to c5cce1ac. None was eased.

| Place | What changed | Verdict |
|---|---|---|
| `SLOW_AFTER_OPENING` | The site is busy for 0.4 s, not 0.2. | As strict, and needed, since a pair's own share is now 250 ms. With the time that answers give taken out of the source, both cases fail at 0.4 s and pass at 0.2. |
| `rigs/gateway/patchable.py` | A test with `monkeypatch` that uses the gateway gets its source, and not its compiled form. | As strict, since the gateway was not compiled before. It moves 140 of 7,892 tests, 46 of them in `test_streaming.py`. We ran 102 on the compiled gateway: 19 fail there, so the rig is needed, and 83 pass. It thus moves more than it must, and limits that tests lower by a patch are never met in compiled code. |
| `test_moved_history.py` | It patches `SiteListener`, and passes on what `add_verdict` returns. | As strict. With 400 pairs it counts 243 and 106 verdicts in an event, against its limit of 300, so the patch works. |
| `test_placement.py` | A machine of half the speed gets a share of exactly 4, and not 2.6 to 3. | As exact, for [a rule that was changed on purpose](thirty-two-machines.md#quick-moments). A quick machine has a case too. The test cannot say whether the rule is better. |
| `test_many_nodes.py`, `test_write_log.py` | The first patches the crew's new module, and the second runs with a crew too. | As strict, and stricter. |
| `test_accepted_requests.py`, `test_upgrades.py` | A tolerance and an expected failure are gone. | Stricter. The overrated deadline is still an expected failure for timetables, and now passes by default. |
| The council's rigs and model | A host that restarts for an upgrade makes way for a successor, where it crashed. | That follows the product. Crashes stay in the other schedules, and both the simulator and the model catch a successor that trusts any folder. |
| All others | New names, new formats and new cases. | As strict. |

The witness ran beside this reading, with laps of a few KiB, and with the crew's children, the mover and the clerk killed or stopped at random within 30 ms of each fork. That found [a file that no reader could open](../tests/test_unfinished_files.py).
SQLite keeps a journal only while it turns a new file to WAL mode. A kill just then leaves one that only a writer may roll back, and the keeper checks each file as a reader before it writes. So it failed for good. Such a file now reads as empty.
