# The explorer raised false alarms, and let the planner excuse itself

**Found by** a search of 288,000 cases, which left the failures in [hopeless-requests.md](../hopeless-requests.md), and by a review of the checks.

| Failure | Cause | Change |
|---|---|---|
| `idle route`, eight seeds | Another request was open until its site lost its disk. It was then sent again and refused, and the table of requests shows only that refusal. | A request whose site died before its refusal counts as open until then. |
| `restoring`, two seeds | The ledgers were back in 1.1 and 0.06 ms. The question that measures this stood behind a submit that waited for an identity, and the scripted client asked ever more rarely. | The client asks when that wait is over. The check now allows three clock errors, where it allowed four. |
| `recovery` | A request was excused if the planner refused it, or if the planner's own rehearsal gave it little chance. | It is not excused if a plain chain would serve it, which is worked out from the scenario and the auditor's noise. |
| `recovery`, with a researcher's own order | The manual's order loads its links 0.5 ms apart, and the case's memories lasted 0.1 ms. The refusal was right. | No plain chain is expected under such an order. |

The plain chain says nothing of routes that need purification or a tight plan, so there the planner's estimate still decides.

**Tests.** `tests/faults/test_explorers_checks.py` has the ten seeds, and plants a planner that refuses every route of two hops.
