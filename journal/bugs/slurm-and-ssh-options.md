# The Slurm recipe and the launcher's ssh lacked options

**Found by** a reading of those tools' manuals.

**How it showed.** With a `RemoteCommand` in the user's config, ssh refuses to run a host. With the manual's `srun` line, one failed machine would end the whole job.

**Cause.** The tools' defaults.

**Fix.** The launcher gives `RemoteCommand=none`. The recipe has `--no-kill`, `--kill-on-bad-exit=0` and `--wait=0`.

**Cost.** None.

**Test.** `test_the_users_config_may_have_a_remote_command` in `tests/cluster/test_ssh.py`. The recipe has not been run under a real Slurm.

## Dropped logins, cores and requeues

**How it showed.** By default sshd drops some logins while ten are under way, as when many machines are behind one jump host. Against a server with `MaxStartups 1`, `run --hosts` on three machines ended with `kex_exchange_identification: Connection closed by remote host`.
The recipe asked Slurm for no cores, so each host would have had one.

**Fix.** The launcher tries a login again if ssh fails with that message, after a random pause that grows from 0.5 to 4 s. No command has run by then. Any other failure is reported at once, as before.
We weighed opening only eight logins at a time. That would slow every large start, though most machines have a server of their own, and machines that do not answer would hold the places.
The recipe has `--cpus-per-task`, and `examples/slurm.sh` requeues itself while the summary says `interrupted`.

**Test.** `test_logins_that_a_busy_server_drops_are_tried_again`, and `tests/cluster/test_slurm.py`, which runs the job with stand-ins for `srun` and `scontrol`.
