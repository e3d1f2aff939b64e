# The Slurm recipe and the launcher's ssh lacked options

**Found by** a reading of those tools' manuals.

**How it showed.** With a `RemoteCommand` in the user's config, ssh refuses to run a host. With the manual's `srun` line, one failed machine would end the whole job.

**Cause.** The tools' defaults.

**Fix.** The launcher gives `RemoteCommand=none`. The recipe has `--no-kill`, `--kill-on-bad-exit=0` and `--wait=0`.

**Cost.** None.

**Test.** `test_the_users_config_may_have_a_remote_command` in `tests/cluster/test_ssh.py`. The recipe has not been run under a real Slurm.
