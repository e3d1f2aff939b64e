# `status` and the metrics misread faults, dead sites and refusals

**Found by.** An outside check of the operator's tools, and a reading of the alerts.

| How it showed | Cause | Fix |
|---|---|---|
| A site that moved while it was down had delivered 0. | Only its own process filled that count in. | Until it runs, the count is [the map's](a-handover-hid-a-rules-mistakes.md). |
| After a handover a wipe was a kill. | The heir showed the rest of the fault, which it carries out. | It shows the fault as given. |
| After a handover a paused node was down. | It has no process yet. | The fault decides. |
| Any fault muted `SwapchainNodesDown`. | The rule asked only whether there was one. | It subtracts `swapchain_nodes_faulted`, the nodes that faults hold. |
| The metrics counted no `disk_full` refusal. | The gateway refuses those before the endpoint sees them. | It counts them. |

**What is left.** The count of pairs misses those that a restarted site replays. A ledger's summary counts both sites' pairs together, so it cannot give one site's share. The test is expected to fail.

**Not reproduced.** The check was suspected of passing for 5 s after a SIGTERM. Asked in a tight loop, it passed only in the first answer.

**Cost.** None.

**Tests.** `tests/cluster/test_true_status.py`, `test_learnt.py`, `alerts_test.yml`, and `tests/gateway/test_tallies.py`.
