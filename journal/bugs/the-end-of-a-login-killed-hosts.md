# The end of a login killed hosts

**Found by.** Signals sent by hand, and reading logind's manual.

**How it showed.** systemd ends a login with SIGTERM and SIGHUP together. `swapchain host` died of the second before it had acted on the first, with no handover and no summary. `sim` lost its last checkpoint in the same way, and `backup` left its draft behind.
With `KillUserProcesses=yes`, the hosts that `up --hosts` had started would also be ended when their ssh logins closed.

**Cause.** Each process had its own list of signals, and only the children's lists had SIGHUP. A session of one's own hides a process from the terminal, but logind goes by control group.

**Fix.** There is one list, `stop_signals`. A hang-up that was ignored at the start, as under `nohup`, stays ignored.
Where logind says that it kills, a launched host asks the user's systemd for a scope of its own. That outlasts the last login only if the user lingers, so `up --hosts` refuses otherwise, and names the command.

**What was rejected.** Ignoring SIGHUP in `swapchain host` would leave a cluster running behind a closed terminal. Giving `loginctl enable-linger` ourselves would change the user's account for good.
Starting every host through `systemd-run` would fail on machines without a user's systemd, such as most nodes of a batch system.

**What is left.** The move was tested against a stand-in for `busctl`, and never against a real systemd.

**Tests.** `tests/cluster/test_upgrades_and_logouts.py`.
