# The council acted on words that were no longer true

These were found in [the council](../council.md) before anything used it. None lost a decision. In each, a host took a message for news without knowing how old it was.

| How it showed | Found by | Cause | Fix |
|---|---|---|---|
| A host that was cut off came back with a higher term, and cost the leader an election. | Two of the first 52,500 random schedules | Answers to a poll bind nobody, so they named no poll. One that was seconds late won the next. | An answer echoes when its poll began. |
| A leader whose disk had just recovered gave up its seat. | One of the same | Its last report said that the disk was stuck, and the next was not yet due. | A recovery is reported at once. |
| A host sent reports as fast as the answers came. | A run with a rule taken out that never ended, and then reading | Two hosts named different leaders, and each new name set off a report to both. | A name hurries one report for each heartbeat at most. |
| A paused host that had been replaced took turns with its successor, and each was named in turn. | Asking when a sure voter's life could be other than the named one | Both lives could show that they were there after the other had come. | The leader tells a life to stop if it has seen another follow it, or if it is sure though the log names another. A sure host that reads such an entry stops by itself. |

**A wrong guess.** We first took the higher term for a remnant of the schedule's storm, and made the simulator wait until all voters had the leader's term. The seed still failed.
The stricter wait has stayed.

**Still open.** A leader that has never seen the replaced life knows it only if it is sure, and so only if it was a voter. Any other looks like a restart, so its successor is the one that is told to stop.
One host is left either way, and no decision is at risk.

**Tests.** Each has a story in `tests/council/test_stories.py`, and `removed_rules.py` takes each fix out again.
