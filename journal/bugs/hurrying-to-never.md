# A run on several machines ignored `--speed`

**Seen.** A run on two hosts at `--speed 0.3` was over before a relay could be killed in it. Its summary gave a speed of 4.6, where the last release gave 0.3.

**Cause.** A shard hurries to the time from which its sites may answer clients. That time is `NEVER` until the shard has heard the others, and only `up` ever sets it.
So a `run` hurried from start to end. No test noticed, since the results do not depend on the speed, and none checked it on several machines.

**Fix.** A time that is not known yet is no goal.
