# A disk that had failed for a while counted as undisturbed

**Symptom.** A test that fills a live cluster's disk for a while once ended with a broken promise: a pair was opened with 0.7 ms of its lease left, and its hold was 1 ms.

**Cause.** An end confirms a pair only once its request is on disk, and under `up` time goes on while writes fail. Both ends had their commits by 793 ms, and opened at 831 and 834 ms.
The whole hold is owed only where nothing was late, but the audit knew only of a disk that was still full at the stop.

**Fix.** `engine.json` says whether writes have failed on any machine, in any use of the folder that ended in order. That excuses a short hold and nothing else.
