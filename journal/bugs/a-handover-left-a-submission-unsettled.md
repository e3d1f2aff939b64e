# A handover left a submission unsettled

**Found by** `test_sigterm_to_one_machine_of_a_cluster_ends_only_its_host`, which once ended with 1 of 1,235 requests `unsettled`, though every
promise held and nothing was unchecked.

**Wrong guess.** `down` had come just after a handover, so the drain seemed to have ended too soon. But an accepted request without an outcome
would have been listed as unchecked. This one had never been accepted.

**Cause.** A handover kills its shard, and an heir's built-in clients start afresh. A submission that is in neither ledger at that moment ends
there. The auditor knew that this breaks no promise, but it had no outcome for it, and so counted it as open. In the demo a submission
is soon on a disk, so this was rare. With 1,000 clients that wait for admission, one `drain` left 433 unsettled.
A takeover, a power cut and a restore do the same, and so does any crash of a site before it has answered an outside client.
The takeover tests had met it and allowed for it, and the tests that came later had not.

**Fix.** Once its ledger has drained, such a submission can never be accepted. It now counts as `refused`, with the reason `site_restarted`, from
its site's next start. The rule for violations is as it was: a built-in client that outlives its site must still be answered.

| Other option | Why not |
|---|---|
| Give the heir the clients' notes | It helps only while the old machine answers, and does nothing for outside clients. The heir's start would depend on one more call. |
| Leave it out of `submitted` | An arrival of an open-loop load would vanish from the figures. |
| An outcome of its own | Scripts rely on the five outcomes adding up to `submitted`. |

**Also found,** by reading the drain for that wrong guess. It ended when the census said that all was settled and the map had no shard away.
A map that had just named an heir, with a census from before, passed both. Now every shard of the map must be serving.

**Tests.** `tests/audit/test_unanswered_submissions.py`, `tests/cluster/test_waiting_submissions.py`, and
`test_a_drain_ends_only_once_every_shard_serves_whatever_an_older_census_says`. The takeover tests now allow no unsettled request.
