# A restart failed beside a join, a drain or `down --now`

**Found by** an outside check of the operator's tools.

**How it showed.** If a machine joined during `swapchain restart`, the command ended in an `IndexError`. If one was drained, it waited out `--wait` and reported a failure. `down --now` ended all hosts with no audit.

**Cause.** The command fixed its list of machines at its start. And `down --now` makes a shard that is starting give up, which leaves nothing to audit.

**Fix.** The command takes the machines from the map at each survey, and waits only for those that it has restarted and that are still members. If the cluster is taken down meanwhile, it says so at once.
A successor keeps `down --now` from its shards until every shard of the cluster is live, for a minute at most. Waiting only for its own would have audited without a slower machine.

**Cost.** `down --now` takes the seconds that are left of the restart.

**Tests.** `test_machines_may_join_and_be_drained_before_the_command_has_seen_the_end` and `test_down_now_in_the_middle_of_a_restart_audits_every_machine`.
