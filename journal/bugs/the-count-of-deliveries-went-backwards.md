# The count of deliveries went backwards

**Found by** outside checks of the pages and of the clients, the latter with a real Prometheus.

**How it showed.** On `skew12` with a dead relay, `restart` took the count from 612 to 556 for good. A drain took it from 185 to 143, and the loss of two machines of three from 96 to 27.
`down` printed "0.00 s simulated" and a twentieth of the count.

**Cause.** There were three.

- A site in a new shard counted from its ledgers, which give only their last summary until the peer answers. The map's count was used only while the site's was 0.
- The sum left out the sites that nobody answered for, though the map has a count for each.
- The progress line added up what each shard had delivered since its start, and took the time of the first host, which may be a spare.

**Fix.** A shard of a cluster that stays up starts each site's count from the map's. A backup has the counts that the shards gave just before its time was chosen.
Our first fix left them out of a backup, since they were read after its time. The full test run then showed a restored cluster with a count of 0, as long as one site was paused and the other down.
`monitor/totals.py` gives `status`, the page, the metrics and the progress line one time and one count. For a site that is not heard it takes the last known count, and says "at least".
Prometheus cannot be told that, so its gauge is left out meanwhile.

The map's count of a lost machine can be a quarter of a wall second old, and the heir learns the rest from its peers. The server behind `--metrics` therefore keeps the highest count that it has shown.
`status` has no memory, so it says "at least" until each site that has moved has heard from its peers. A `run` that goes back to a checkpoint takes its count back too.

**Cost.** Each answer of a host has one more number for each of its sites.

**Tests.** `test_the_count_outlasts_a_new_start_at_which_no_site_can_reach_its_peer`, `test_a_count_that_lacks_a_sites_answer_is_a_lower_bound_and_no_metric`,
`test_the_watched_count_does_not_fall_while_an_heir_catches_up`, `test_it_has_the_whole_runs_time_and_count_though_a_spare_answers_first`.
