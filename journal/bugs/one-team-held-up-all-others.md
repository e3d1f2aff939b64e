# One team held up all others, outside its budget

**Found by** an outside check of teams, in two ways. Fifteen connections that sent commands and read nothing made another team wait for up to 25 s. Circuits on 16 qubits made each of its requests take 6 s.

**Causes.** At the end of each unused pair's lease, the site read and parsed every connection's backlog again, to find a use. And nothing counted the time that commands take.

**Fix.** Only the pair's application is looked at, and each of its lines only once. Only uses of pairs that are open go ahead, and 64 pings a second, so no flood can make that much work.
All other work is [its owner's debt](../sharing-a-sites-time.md), and a turn ends after 0.25 CPU seconds, also in the midst of a round.
The bystander's longest wait fell from 5.7 to 1.6 s in the first case, and its mean from 6.1 to 0.53 s in the second, on a crowded machine.

**Tests.** `tests/gateway/test_bounded_work.py`.
