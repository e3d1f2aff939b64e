# The loss of one machine's UDP ended a `run` on every machine

**Found by** a tester of the operator's tools.

**How it showed.** All datagrams to and from one of three machines were dropped, and TCP passed. All went back to the checkpoint, and exited with status 3 after `--wait`.

**Cause.** Keepers hear each other over TCP, so the next generation had that machine again. Its hosts need UDP to meet, and all of them gave up at the same moment.

**Fix.** A generation's hosts give up in turn. One that hears no majority does so after `--wait`, and the keepers of the others then go on without it. Of two that miss only each other, the higher rank gives up after twice that time.

**Wrong guess.** That alone did not help when only one wire was cut. The third host started without the two that were held up, failed again and again, and was the one to exit. A generation's host now waits for all.

**Cost.** Such a loss stops the run for 10 wall seconds and one or two `--wait`. The machine's host exits, and must be started again to take part.

**Test.** `tests/cluster/test_lost_datagrams.py`.
