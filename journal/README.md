# The journal

Each entry records one [bug](#bugs), or one design decision: the problem, the options that were tried, their figures and the reason for the choice.
An entry describes the code as it was then, so its figures and paths may be old. The [manual](../README.md#manual) describes today's.
A note in italics names the later entries that replace one, wholly or in part.

## Agreeing on a pair

- [carrying-results](carrying-results.md): Why leases travel with the swap results.
- [lease-on-the-herald](lease-on-the-herald.md): An end's lease rides its herald.
- [a-sent-lease-decides](a-sent-lease-decides.md): No cancel or deadline stops a pair whose lease has left.
- [ending-a-request](ending-a-request.md): A request ends only after its pairs' verdicts.
- [one-agreement](one-agreement.md): One state machine opens the pairs of chains and circuits.
- [second-routes](second-routes.md): Copies of a pair's last messages go by another route.
- [falling-back](falling-back.md): An end that misses the confirm opens the pair as `leased`. *Replaced by [bug-pair-the-other-end-never-received](bug-pair-the-other-end-never-received.md).*
- [waiting-after-a-restart](waiting-after-a-restart.md): What a restarted node waits for.

## Lost messages and dead relays

- [repairing-loss](repairing-loss.md): Links repair loss below the chains. *Partly replaced by [cheaper-repeats](cheaper-repeats.md).*
- [cheaper-repeats](cheaper-repeats.md): Which messages a lossy link repeats, and how.
- [dead-relays](dead-relays.md): Getting round a dead relay, and short outages.

## Ledgers and disks

- [two-streams](two-streams.md): Why a ledger has one stream for each site.
- [restoring-a-ledger](restoring-a-ledger.md): A wiped site fetches its ledgers in bulk. *Partly replaced by [long-ledgers](long-ledgers.md).*
- [long-ledgers](long-ledgers.md): Summaries make restarts quick, and packs make disks small.
- [verdicts-without-causes](verdicts-without-causes.md): Verdicts whose request or report was lost with both disks.
- [write-log](write-log.md): A machine's sites share their syncs.
- [full-disks](full-disks.md): What each part does on a full disk.
- [failing-disks](failing-disks.md): I/O errors, odd file systems, and how long a drain may take.
- [released-folders](released-folders.md): Testing that each release's folders still open.

## Planning

- [swap-order](swap-order.md): Nested, sequential and aligned timetables.
- [tries-per-link](tries-per-link.md): How many tries a link gets.
- [late-rounds](late-rounds.md): Further tries while a chain can wait.
- [fidelity](fidelity.md): Planning for a pair's fidelity.
- [prices](prices.md): Routing by the nodes' prices.
- [planning-speed](planning-speed.md): Route searches of our own.

## Scheduling

- [booking](booking.md): Calendars, and who waits. *Partly replaced by [sharing](sharing.md).*
- [declines](declines.md): What follows when a node has no room.
- [admission](admission.md): Who is let in under overload.
- [sharing](sharing.md): Fair queues, priorities and urgent requests. *Partly replaced by [exact-shares](exact-shares.md).*
- [exact-shares](exact-shares.md): A clock for each queue, the ratios of priorities, and who counts in a lane's weight.
- [greedy](greedy.md): The first greedy scheduler. *Replaced by [circuit-plans](circuit-plans.md).*

## Circuits

- [circuit-plans](circuit-plans.md): Nesting trees, cut-offs and memories. *Partly replaced by [rehearsing-circuits](rehearsing-circuits.md).*
- [rehearsing-circuits](rehearsing-circuits.md): The planner plays a circuit through before it trusts it. *Partly replaced by [rehearsing-timetables](rehearsing-timetables.md).*
- [rehearsing-timetables](rehearsing-timetables.md): The rate that `plan` gives a timetable, and routes that give no pair.
- [circuit-or-timetable](circuit-or-timetable.md): The first rule for choosing between them. *Replaced by [choosing-by-cost](choosing-by-cost.md) and [sharing-circuits](sharing-circuits.md).*
- [choosing-by-cost](choosing-by-cost.md): How `auto` chooses a circuit or a timetable. *Partly replaced by [booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md).*
- [circuits](circuits.md): Circuits beside chains on a busy network. *Partly replaced by [sharing-circuits](sharing-circuits.md).*
- [sharing-circuits](sharing-circuits.md): How circuits borrow memories, grow and take turns. *Partly replaced by [booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md).*
- [booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md): The roofline with poor swaps, and when and how widely circuits book.
- [purification](purification.md): Who leads a step, what travels with a result, and how rounds are planned.
- [policy-interface](policy-interface.md): The functions that a researcher writes. *Partly replaced by [mistakes-in-own-code](mistakes-in-own-code.md).*
- [mistakes-in-own-code](mistakes-in-own-code.md): Containing, counting and showing those functions' mistakes.

## The physical model

- [ticks-and-zero-delays](ticks-and-zero-delays.md): Time in slots, and messages that take no time. *Partly replaced by [published-values](published-values.md).*
- [published-values](published-values.md): Reproducing waiting times from the literature.
- [fibre-loss](fibre-loss.md): A link's success from its length.
- [one-number-for-storage](one-number-for-storage.md): T1, T2 and nodes that differ, without a longer lease.
- [sites-that-relay](sites-that-relay.md): A node that is both a site and a repeater.
- [key-rate](key-rate.md): How the secret-key rate is summed.
- [hardware-presets](hardware-presets.md): Numbers for real devices.

## Processes and time

- [hosts-and-nursery](hosts-and-nursery.md): One host for each machine, and a server that only forks. *Partly replaced by [real-crashes](real-crashes.md) and [taking-turns](taking-turns.md).*
- [keeping-time](keeping-time.md): Nodes that trailed a clock tied to the wall. *Replaced by [taking-turns](taking-turns.md).*
- [taking-turns](taking-turns.md): A node runs only when no earlier message can reach it.
- [real-crashes](real-crashes.md): Surviving real kills and stops.
- [faults-at-most-once](faults-at-most-once.md): No fault is carried out twice.
- [checkpoints](checkpoints.md): Saving a run, and going on. *Partly replaced by [cheaper-checkpoints](cheaper-checkpoints.md).*
- [assumptions](assumptions.md): What the code assumed of the system and its libraries. *Partly replaced by [keeping-time](keeping-time.md), [real-crashes](real-crashes.md), [write-log](write-log.md) and [full-disks](full-disks.md).*

## Many machines

- [many-machines](many-machines.md): What bounds their speed, and how the parts fit together.
- [clock-alignment](clock-alignment.md): Clocks that followed the foremost machine. *Replaced by [many-machines](many-machines.md).*
- [the-bridge](the-bridge.md): What a real round trip must cost.
- [placement](placement.md): Placing nodes on machines of unequal speed. *Partly replaced by [moving-nodes](moving-nodes.md).*
- [hosts-on-one-machine](hosts-on-one-machine.md): What four hosts cost beside one.
- [scaling-to-100-machines](scaling-to-100-machines.md): The targets for up to 100 machines, and the misses.
- [tls](tls.md): TLS from the run's key.
- [mirrors](mirrors.md): Copies of a machine's disks on another. *Partly replaced by [majority](majority.md).*
- [majority](majority.md): Reservations, and the right to serve.
- [failing-machines](failing-machines.md): What a failing machine costs. *Partly replaced by [recovery](recovery.md) and [takeover](takeover.md).*
- [takeover](takeover.md): Under `up`, the others restart a lost machine's nodes.
- [recovery](recovery.md): A `run` goes on without a lost machine. *Partly replaced by [cheaper-checkpoints](cheaper-checkpoints.md) and [moving-nodes](moving-nodes.md).*
- [cheaper-checkpoints](cheaper-checkpoints.md): Why a checkpoint took so long to count, and two differences from `sim`.
- [moving-nodes](moving-nodes.md): Moving nodes away from a slow machine.
- [auditing-by-district](auditing-by-district.md): An audit whose rows stay on their machine, and what start-up costs on many.
- [failing-during-the-audit](failing-during-the-audit.md): A machine that fails during the audit.
- [dropping-traces-on-many-machines](dropping-traces-on-many-machines.md): Rounds of the audit across machines.

## Outside clients

- [clients-in-time](clients-in-time.md): Getting a pair to a program before it closes.
- [resuming-clients](resuming-clients.md): Cursors, and the index behind them. *Partly replaced by [long-ledgers](long-ledgers.md).*
- [answers-that-last](answers-that-last.md): Cancels, deadlines and tokens across a crash.

## The audit

- [what-the-audit-checks](what-the-audit-checks.md): Every check, with its exceptions.
- [auditor-design](auditor-design.md): How the auditor is built.
- [judging-ends-that-differ](judging-ends-that-differ.md): When the auditor may blame the protocol.
- [auditing-circuits](auditing-circuits.md): Auditing many pairs under one identity.
- [audit-speed](audit-speed.md): Halving the audit's CPU time. *Partly replaced by [streaming-audit](streaming-audit.md).*
- [streaming-audit](streaming-audit.md): Checks on columns, and rounds that keep only what is open. *Partly replaced by [outside-ledgers-in-rounds](outside-ledgers-in-rounds.md).*
- [outside-ledgers-in-rounds](outside-ledgers-in-rounds.md): Letting outside clients' requests go, and checking what is told again.

## Other checks

- [model-checking](model-checking.md): Checking the Rules with Spin.
- [checking-circuits](checking-circuits.md): The same Rules under any policy.
- [exploring-faults](exploring-faults.md): Searching random faults for a broken promise.
- [exploring-with-clients](exploring-with-clients.md): Adding outside clients to that search.
- [what-the-explorer-draws](what-the-explorer-draws.md): The explorer's cases, checks and excuses.
- [independent-check](independent-check.md): The witness, which judges only what clients heard.
- [machine-faults-from-outside](machine-faults-from-outside.md): The witness pauses, cuts off and restores whole machines.
- [takeovers-from-outside](takeovers-from-outside.md): Its stories of takeovers, moves and purified pairs, and what they found.
- [checking-the-release](checking-the-release.md): New client stories for 0.2.0, and what they found.
- [testing-guards](testing-guards.md): A test for each guard.
- [tests-on-any-machine](tests-on-any-machine.md): Tests that pass on a fast machine and on a busy one.

## Speed and memory

- [baseline](baseline.md): The first commit that ran `continental`.
- [compiling](compiling.md): Compiling the hot path.
- [work-per-event-at-a-relay](work-per-event-at-a-relay.md): The cost of an event at a relay.
- [work-per-request-at-a-site](work-per-request-at-a-site.md): The cost of a request at a site.
- [what-a-chain-costs](what-a-chain-costs.md): A request's messages, and three savings that failed.
- [cheaper-circuits](cheaper-circuits.md): The CPU time of a circuit's pair.
- [fewer-objects-a-turn](fewer-objects-a-turn.md): Fewer objects and cache misses in a node's turn.
- [a-cheaper-turn](a-cheaper-turn.md): The cost of a node's turn under `run`.
- [the-whole-command](the-whole-command.md): Start-up, the drain and shutting down.
- [growing-networks](growing-networks.md): What grew with the network.
- [leaks](leaks.md): What grew with the length of a run.

## Scenarios and results

- [reading-peoples-files](reading-peoples-files.md): Tables that come from spreadsheets.
- [importing-graphs](importing-graphs.md): Importing other people's graphs.
- [sequence-topologies](sequence-topologies.md): Importing SeQUeNCe's topologies.
- [importing-fibres](importing-fibres.md): Importing spreadsheets and GeoJSON, and when two lines meet.
- [report-page](report-page.md): The report, and drawing one pair. *Partly replaced by [results-as-columns](results-as-columns.md).*
- [report-answers](report-answers.md): Who suffered, what a fault cost, and why a pair was void. *Partly replaced by [who-is-served-worst](who-is-served-worst.md) and [simpler-report](simpler-report.md).*
- [booked-routes](booked-routes.md): Recording which routes a run booked, and its circuits' terms.
- [who-is-served-worst](who-is-served-worst.md): Ranking sites without the warm-up, and a table of faults that hides nothing.
- [simpler-report](simpler-report.md): Where Matplotlib's layout serves, and one tally for all tables.
- [results-as-columns](results-as-columns.md): Results as Parquet files, and a report that streams them.
- [what-a-fault-hit](what-a-fault-hit.md): A fault's cost without the traces.
- [figures-that-misled](figures-that-misled.md): True numbers that a reader would take for others.
- [demand-as-a-rate](demand-as-a-rate.md): Poisson arrivals that survive crashes, and overrides of single cells.
- [what-to-buy](what-to-buy.md): The fewest memories for a stated wait.
- [sweeps](sweeps.md): Grids of runs that can be resumed.
- [rate-against-distance](rate-against-distance.md): The field's standard figure in one command.
- [hopeless-requests](hopeless-requests.md): What a request that can hardly be served may cost the others.

## The code

- [names-and-layout](names-and-layout.md): Names, and the layout of the packages.

## Bugs

Each says who found the bug, how it showed, its cause, the fix and its cost, and the test.

- [a-cached-log-stopped-a-takeover](bug-a-cached-log-stopped-a-takeover.md): A log in a cached helper stopped a takeover.
- [a-copy-has-all-that-is-written](bug-a-copy-has-all-that-is-written.md): A stopped folder, or a snapshot, commanded another folder's cluster.
- [a-count-was-taken-for-a-fidelity](bug-a-count-was-taken-for-a-fidelity.md): The interval of a count of refusals ended at 1.
- [a-failing-scheme-hid-a-working-one](bug-a-failing-scheme-hid-a-working-one.md): A scheme of purification that failed hid one that works.
- [a-flipped-header-bit-was-no-damage](bug-a-flipped-header-bit-was-no-damage.md): A flipped bit in a ledger file's header stopped all sites.
- [a-folder-put-aside-kept-its-say](bug-a-folder-put-aside-kept-its-say.md): The folder that was put aside for a restore controlled the restored cluster.
- [a-foreign-ledger-file-was-believed](bug-a-foreign-ledger-file-was-believed.md): A ledger file from the wrong backup was believed.
- [a-full-spare-inherits-nodes](bug-a-full-spare-inherits-nodes.md): A spare with a full disk inherits nodes that it cannot start.
- [a-full-spare-outlived-down](bug-a-full-spare-outlived-down.md): A spare with a full disk fell silent, and outlived `down`.
- [a-leap-of-the-clock](bug-a-leap-of-the-clock.md): Beside a crowd of next to no weight, light bulk got several times its share.
- [a-length-lost-to-the-straight-line](bug-a-length-lost-to-the-straight-line.md): A length that was not understood gave way to the straight line.
- [a-light-crowd-on-chains](bug-a-light-crowd-on-chains.md): A light crowd with short deadlines got half its share on chains.
- [a-light-crowd-starves-on-circuits](bug-a-light-crowd-starves-on-circuits.md): A crowd of low priority starved beside heavier circuits.
- [a-lost-machine-ended-an-unedited-policys-run](bug-a-lost-machine-ended-an-unedited-policys-run.md): A lost machine ended a run whose policy nobody had edited.
- [a-pause-outlasted-its-view](bug-a-pause-outlasted-its-view.md): A policy was not asked again after its own swap.
- [a-paused-site-was-stopped-before-it-had-loaded](bug-a-paused-site-was-stopped-before-it-had-loaded.md): A resumed run could lose the write of a site that was paused.
- [a-quick-rolling-restart-stops-all](bug-a-quick-rolling-restart-stops-all.md): A quick rolling restart stops the whole cluster.
- [a-replaced-trace-left-its-mark](bug-a-replaced-trace-left-its-mark.md): A sweep measured the drain of a trace that it had replaced.
- [a-second-resume-mixed-a-machines-settings](bug-a-second-resume-mixed-a-machines-settings.md): A second `--resume` went on with a changed setting that differed between machines.
- [a-slow-disk-lowered-the-ceiling](bug-a-slow-disk-lowered-the-ceiling.md): A slow disk at another site lowered `plan`'s ceiling.
- [a-sweep-missed-a-cached-class](bug-a-sweep-missed-a-cached-class.md): A sweep missed an edit that changed which class a cache held.
- [a-sweep-missed-a-cached-table](bug-a-sweep-missed-a-cached-table.md): A sweep missed an edit to a table that was cached at the import.
- [a-takeover-broke-a-policys-database](bug-a-takeover-broke-a-policys-database.md): A takeover crashed in a policy's database, or refilled it from an edited table.
- [a-takeover-ran-another-policy](bug-a-takeover-ran-another-policy.md): A takeover ended the cluster, or changed its policy, if Polars had read the table.
- [a-takeover-read-a-policys-data-again](bug-a-takeover-read-a-policys-data-again.md): A takeover changed the data that a policy had read.
- [a-test-held-the-time-that-its-fault-needed](bug-a-test-held-the-time-that-its-fault-needed.md): A test held the time that its own fault needed.
- [accept-not-oldest](bug-accept-not-oldest.md): `accept` did not give the oldest request.
- [accept-skipped-a-request-stored-while-marking](bug-accept-skipped-a-request-stored-while-marking.md): `accept` skipped a request that was stored while two sites reconciled.
- [accept-waited-for-an-unused-peer](bug-accept-waited-for-an-unused-peer.md): `accept` waited for a dead site with which no program had dealt.
- [an-executor-ran-the-old-policy](bug-an-executor-ran-the-old-policy.md): An executor's workers ran the policy that they had loaded earlier.
- [answers-at-a-sites-limits](bug-answers-at-a-sites-limits.md): Wrong or missing answers at a site's limits.
- [arrivals-dropped](bug-arrivals-dropped.md): Arrivals that found no room were dropped in silence.
- [asking-hosts-outlive-their-launcher](bug-asking-hosts-outlive-their-launcher.md): Hosts that asked for a run's result outlived their launcher.
- [back-to-back-faults](bug-back-to-back-faults.md): `run` and `sim` differed where one fault began as another ended.
- [bare-except-hangs](bug-bare-except-hangs.md): A policy that swallowed every exception was never stopped.
- [batch-host-wipes-ledgers](bug-batch-host-wipes-ledgers.md): `host` without `--up` deleted a crashed cluster's ledgers.
- [both-copies-lost-in-silence](bug-both-copies-lost-in-silence.md): Sites started from an old or empty mirror without a word.
- [buy-says-no-purchase](bug-buy-says-no-purchase.md): `buy` said that no purchase would do, where two memories did.
- [buy-took-every-memory](bug-buy-took-every-memory.md): `buy` recommended 1,024 memories at every node.
- [c-loop-hangs-sim](bug-c-loop-hangs-sim.md): A policy that looped within C code hung `sim` and sweeps.
- [cancel-overtakes-its-submit](bug-cancel-overtakes-its-submit.md): A cancel overtook its own submit.
- [ceiling-counted-the-worst-jitter](bug-ceiling-counted-the-worst-jitter.md): With jitter, a run passed the ceiling of `plan`.
- [check-overtaken-by-up](bug-check-overtaken-by-up.md): A `check` that `up` overtook reported broken promises.
- [check-overwrites-summary](bug-check-overwrites-summary.md): `check` replaced the summary of several machines with an empty one.
- [checkpoint-foreign-classes](bug-checkpoint-foreign-classes.md): A checkpoint could load foreign classes.
- [checkpoints-leak-pages](bug-checkpoints-leak-pages.md): Memory rose in a long run, though no object leaked.
- [circuits-skipped-tries-unseen](bug-circuits-skipped-tries-unseen.md): No audit saw a circuit skip the tries that should have failed.
- [clashing-ports](bug-clashing-ports.md): Clashing ports and the first release's hosts got unclear errors.
- [client-in-another-cluster](bug-client-in-another-cluster.md): The Python client moved to another cluster.
- [client-of-a-copy](bug-client-of-a-copy.md): A client of a copied folder acted on the original cluster.
- [client-trips-over-a-deleted-folder](bug-client-trips-over-a-deleted-folder.md): A client failed for good if its folder was deleted just as it looked there.
- [clocks-far-apart-give-no-pair](bug-clocks-far-apart-give-no-pair.md): With clocks far apart, an accepted request got no pair.
- [closed-connection-behind-a-backlog](bug-closed-connection-behind-a-backlog.md): A closed connection's submit took effect after a later cancel.
- [cluster-runs-other-code](bug-cluster-runs-other-code.md): `run_cluster` ran another policy than `simulate`.
- [commands-on-a-copy](bug-commands-on-a-copy.md): Commands given to a copy of a folder hit the live original.
- [comments-totals-and-matrices](bug-comments-totals-and-matrices.md): Comments, totals and matrices were read as fibres.
- [confirmed-pairs-come-more-slowly](bug-confirmed-pairs-come-more-slowly.md): Longer-lived memories can give a lower rate.
- [copies-of-a-running-cluster-called-broken](bug-copies-of-a-running-cluster-called-broken.md): `check` called promises broken in a copy of a running cluster.
- [copy-kills-the-host](bug-copy-kills-the-host.md): A file that was put back under a running site could kill the host.
- [crafted-checkpoint-wrote-files](bug-crafted-checkpoint-wrote-files.md): A crafted checkpoint could create files outside its folder.
- [crash-counted-one-disks-entries](bug-crash-counted-one-disks-entries.md): After a crash, `check` counted what was on one disk only.
- [crashed-traces-had-no-sums](bug-crashed-traces-had-no-sums.md): Damage to a crashed cluster's traces was taken for a broken promise.
- [ctrl-c-drops-an-event](bug-ctrl-c-drops-an-event.md): Ctrl-C in a blocking call dropped an event.
- [ctrl-c-lost-in-a-native-policy](bug-ctrl-c-lost-in-a-native-policy.md): `sim` could miss Ctrl-C if the policy used a native library.
- [cut-off-site-answers](bug-cut-off-site-answers.md): A cut-off site answered after its heir.
- [damage-called-a-violation](bug-damage-called-a-violation.md): A damaged trace, an emptied disk or a lost fault log gave violations.
- [damaged-ledger-file](bug-damaged-ledger-file.md): A damaged ledger file crashed its site for good.
- [damaged-manifest](bug-damaged-manifest.md): A damaged manifest was believed.
- [damaged-note](bug-damaged-note.md): A damaged note made a host put aside a sound ledger file.
- [dead-connection](bug-dead-connection.md): The Python client never dialled a silent address again.
- [dead-disk-freezes-all](bug-dead-disk-freezes-all.md): One machine's dead disk stopped every machine.
- [deadline-moved-by-reconciling](bug-deadline-moved-by-reconciling.md): A request that waited for its ledger got a later deadline.
- [deadline-refused-though-met](bug-deadline-refused-though-met.md): Deadlines that could be met were refused for good.
- [deadlines-and-plans](bug-deadlines-and-plans.md): Deadlines were refused that could be met, and accepted that could not.
- [deleted-addresses](bug-deleted-addresses.md): Deleting `gateways/` left the sites unreachable.
- [deleted-sqlite-log](bug-deleted-sqlite-log.md): A deleted `-wal` stopped every site of its machine.
- [deleted-trace-stopped-checkpoints](bug-deleted-trace-stopped-checkpoints.md): A deleted trace stopped the checkpoints in silence.
- [deleted-trace-was-a-broken-promise](bug-deleted-trace-was-a-broken-promise.md): A trace that was deleted while its node ran gave false verdicts.
- [deleted-wal-unnoticed](bug-deleted-wal-unnoticed.md): A deleted `-wal` could go unnoticed while its site ran.
- [disks-on-another-file-system](bug-disks-on-another-file-system.md): With `disks/` on another file system, one lost file ended the cluster.
- [down-drains-a-long-fault](bug-down-drains-a-long-fault.md): `down` simulated a whole day to see a fault end.
- [down-during-a-takeover](bug-down-during-a-takeover.md): `down` was lost during a takeover, or ended one survivor.
- [down-on-an-older-cluster](bug-down-on-an-older-cluster.md): `down` gave a traceback for a cluster that 0.1.0 had started.
- [down-under-load](bug-down-under-load.md): `down` under a client's load left a request half accepted.
- [down-waits-for-what-is-gone](bug-down-waits-for-what-is-gone.md): `down` waited for hours for a dead machine, and for ever for a mirror.
- [drain-waited-out-a-long-hold](bug-drain-waited-out-a-long-hold.md): `down` stood still for an unused pair with a long hold.
- [dropped-fibre-lent-values](bug-dropped-fibre-lent-values.md): A dropped parallel fibre lent its values to the kept one.
- [dropped-traces-read-as-silence](bug-dropped-traces-read-as-silence.md): `explain` took dropped records for things that a node never did.
- [early-host-rewrites-its-notes](bug-early-host-rewrites-its-notes.md): A host that was not let in had replaced its folder's key.
- [edge-of-purification](bug-edge-of-purification.md): The edge of what purification reaches moved the wrong way.
- [edit-to-imported-module](bug-edit-to-imported-module.md): An edit to a module that a policy imports went unnoticed.
- [empty-host-bridges-two-histories](bug-empty-host-bridges-two-histories.md): An empty host adopted a history that had been given up.
- [explain-refused-void-pairs](bug-explain-refused-void-pairs.md): `explain` refused void pairs of an intact run.
- [explorer-timed-the-collector](bug-explorer-timed-the-collector.md): The explorer called two finite cases endless.
- [explorers-false-alarms](bug-explorers-false-alarms.md): The explorer raised false alarms, and let the planner excuse itself.
- [fault-at-time-zero](bug-fault-at-time-zero.md): A fault at time 0 gave `run` a false violation.
- [fault-table-depends-on-rounds](bug-fault-table-depends-on-rounds.md): The faults' table depended on dropped traces.
- [faults-within-a-pause](bug-faults-within-a-pause.md): Faults that began or ended during a pause took hold late under `run`.
- [fidelity-of-one-opening](bug-fidelity-of-one-opening.md): A delivered pair's fidelity was too high at one end.
- [file-copied-over-a-running-site](bug-file-copied-over-a-running-site.md): A longer file of another copy, copied over a running site's, was not noticed.
- [file-of-another-run](bug-file-of-another-run.md): A file of another run was believed if no peer contradicted it.
- [finished-run-passed-with-a-damaged-trace](bug-finished-run-passed-with-a-damaged-trace.md): `--resume` of a finished run passed with a trace that was damaged in its middle.
- [first-host-turns-sound-ones-away](bug-first-host-turns-sound-ones-away.md): A wrong first host made the sound ones exit.
- [first-hosts-log-lost](bug-first-hosts-log-lost.md): The first hosts' log was lost under `run --hosts`.
- [first-release-live-faults](bug-first-release-live-faults.md): A folder of 0.1.0 with a live fault could not be brought up.
- [first-urgent-request](bug-first-urgent-request.md): The first urgent request after a calm expired beside large ones.
- [folder-name-not-utf8](bug-folder-name-not-utf8.md): A folder's name that was not UTF-8 gave tracebacks.
- [follow-on-a-new-connection](bug-follow-on-a-new-connection.md): `follow` yielded nothing on a new connection.
- [foreign-mirror-wins](bug-foreign-mirror-wins.md): A mirror file of another history overwrote a sound machine's ledgers.
- [forgotten-cancel](bug-forgotten-cancel.md): A restarted sequencer forgot a cancel.
- [forgotten-cluster](bug-forgotten-cluster.md): A forgotten cluster wrote into a new folder of the same name.
- [formula-in-a-csv](bug-formula-in-a-csv.md): A folder's name reached a CSV file as a formula.
- [frames-from-threads](bug-frames-from-threads.md): Threads that passed the same data frame read each other's half-written copy.
- [frequent-faults-prevent-checkpoints](bug-frequent-faults-prevent-checkpoints.md): Frequent faults kept `run` from saving any checkpoint.
- [frozen-site](bug-frozen-site.md): The Python client never left a frozen site.
- [full-disk-sigbus-and-silence](bug-full-disk-sigbus-and-silence.md): On a full disk, sites died of SIGBUS and one request got no answer.
- [full-pipe-hangs-the-host](bug-full-pipe-hangs-the-host.md): A node's full pipe hung its host for good.
- [full-spare-inherits](bug-full-spare-inherits.md): A spare with a full disk inherited nodes that it could not start.
- [gaps-give-absurd-figures](bug-gaps-give-absurd-figures.md): Gaps in both sites' traces gave a mean wait of 1e13 ms, and no pairs.
- [generated-sweep-mixes-files](bug-generated-sweep-mixes-files.md): A sweep of generated networks mixed two versions of a file.
- [given-up-backup-wins](bug-given-up-backup-wins.md): One folder from a given-up backup overwrote the sound machines' ledgers.
- [heal-in-the-drain](bug-heal-in-the-drain.md): A heal in the drain, or a failing disk during a wipe, changed a run's result.
- [heals-after-going-back](bug-heals-after-going-back.md): Heals went wrong after going back to a checkpoint.
- [heavy-clients-idle-a-relay](bug-heavy-clients-idle-a-relay.md): A few heavy clients left a relay idle.
- [heavy-request-comes-second](bug-heavy-request-comes-second.md): A heavy request that came second got no more than a light one.
- [heir-starts-empty](bug-heir-starts-empty.md): An heir started with empty ledgers.
- [heir-without-placement](bug-heir-without-placement.md): An heir whose `placement.json` was deleted could never join.
- [held-to-a-retired-machines-values](bug-held-to-a-retired-machines-values.md): `--resume` on fewer machines refused an unedited policy.
- [history-lost-for-a-fresh-cursor](bug-history-lost-for-a-fresh-cursor.md): A site refused a cursor that the other had just given out.
- [history-pace](bug-history-pace.md): History was sent too fast or too slowly.
- [hole-blinds-live-audit](bug-hole-blinds-live-audit.md): A hole in a trace stopped the live audit from reading on.
- [host-up-ignored-its-folders-scenario](bug-host-up-ignored-its-folders-scenario.md): `host --up` refused a used folder, and then its own advice.
- [hung-disk-goes-unnoticed](bug-hung-disk-goes-unnoticed.md): A hung disk still froze every machine in two cases.
- [hung-disk-outside-the-loop](bug-hung-disk-outside-the-loop.md): A disk that hung during `down`, or under a spare, held up the others for good.
- [hung-disk-stops-every-machine](bug-hung-disk-stops-every-machine.md): One machine's hung disk stopped the whole cluster.
- [hurry-jumps-the-clock](bug-hurry-jumps-the-clock.md): A machine that hurried could jump to the scenario's next far event.
- [ids-and-units-of-imports](bug-ids-and-units-of-imports.md): `from_id` matched a point's name, and `(meter)` was read as kilometres.
- [import-past-the-limit](bug-import-past-the-limit.md): `import` built a network far past its limit before it refused it.
- [interrupted-run-cluster](bug-interrupted-run-cluster.md): An interrupted `run_cluster` left its cluster running.
- [io-error-ends-survivor](bug-io-error-ends-survivor.md): Two seconds of I/O errors ended a survivor of a takeover.
- [io-errors](bug-io-errors.md): A passing I/O error ended the cluster, or went unsaid.
- [joint-restart](bug-joint-restart.md): Under `sim`, a site that restarted together with its relay lost its first messages.
- [kill-keeps-write](bug-kill-keeps-write.md): A kill lost the write under way under `sim`, and kept it under `run`.
- [kill-with-when-ends-early](bug-kill-with-when-ends-early.md): A kill with `when` sometimes lasted one microsecond.
- [large-requests-crowd-a-relay](bug-large-requests-crowd-a-relay.md): Large requests take far more than their share of a relay from single pairs.
- [large-sweep-mixes-edits](bug-large-sweep-mixes-edits.md): A large sweep mixed two versions of its scenario.
- [late-answer-to-submit-costs-pairs](bug-late-answer-to-submit-costs-pairs.md): A program lost its first pairs while it waited for the answer to `submit`.
- [late-machine-of-a-live-backup](bug-late-machine-of-a-live-backup.md): A late machine of a live backup was refused as another history.
- [late-policy-mistakes](bug-late-policy-mistakes.md): Two late mistakes of a policy ended a run without a summary.
- [late-reads-of-a-policy](bug-late-reads-of-a-policy.md): A sweep or a resumed run missed an edit to what a policy reads when it is called.
- [launcher-writes-too-soon](bug-launcher-writes-too-soon.md): A launcher that was refused had already overwritten the key.
- [launchers-folder-refused](bug-launchers-folder-refused.md): A launcher's own folder was refused as a copy.
- [lease-over-too-early](bug-lease-over-too-early.md): One end heard that a lease was over, and the other then used the pair.
- [light-bulk-exceeds-its-share](bug-light-bulk-exceeds-its-share.md): Large requests of low priority got up to 3.6 times their share.
- [light-circuit](bug-light-circuit.md): A light circuit got less than its share of a relay.
- [live-copy-recipe-locked-nothing](bug-live-copy-recipe-locked-nothing.md): The recipe for a live copy locked nothing in a launcher's folder.
- [live-fault-lost-on-other-machines](bug-live-fault-lost-on-other-machines.md): A live fault was left out when a run was resumed on other machines.
- [live-faults-missing-from-pages](bug-live-faults-missing-from-pages.md): A comparison missed live faults, and the command to repeat a run left them out.
- [live-ledger-read-as-immutable](bug-live-ledger-read-as-immutable.md): A live ledger was opened as immutable.
- [live-loss-overwrites-mirror](bug-live-loss-overwrites-mirror.md): A running host overwrote its mirror with empty files.
- [long-mirror-never-attached](bug-long-mirror-never-attached.md): A mirror that was slow to go through its file never counted.
- [long-mirror-never-fetched](bug-long-mirror-never-fetched.md): A long mirror was never fetched.
- [long-names-share-an-address](bug-long-names-share-an-address.md): Two sites with long names shared an address file.
- [long-pause-drops-messages](bug-long-pause-drops-messages.md): A long pause dropped messages under `run`.
- [long-run-on-more-machines](bug-long-run-on-more-machines.md): A run that had dropped traces could not move to several machines.
- [longer-trace-passed-for-whole](bug-longer-trace-passed-for-whole.md): An older but longer trace passed for whole.
- [looking-for-names-broke-containers](bug-looking-for-names-broke-containers.md): A policy could no longer make a sparse array.
- [loss-during-start-erases-mirror](bug-loss-during-start-erases-mirror.md): Files that were lost while a host started were never restored.
- [lost-confirm-not-drawn](bug-lost-confirm-not-drawn.md): A circuit's diagram left out the confirm that was lost.
- [lost-connection-changes-results](bug-lost-connection-changes-results.md): One TCP reset changed a run's results.
- [lost-disks-hid-later-violations](bug-lost-disks-hid-later-violations.md): In a crashed run, the loss of both disks hid every later violation.
- [lost-file-fails-every-site](bug-lost-file-fails-every-site.md): One lost file made every site refuse, and a slow copy still killed the host.
- [lost-files-of-rounds](bug-lost-files-of-rounds.md): Lost files of the live audit gave false violations, or a pass.
- [lost-ledger-changes-figures](bug-lost-ledger-changes-figures.md): Pairs vanished from the figures once both disks of their ledger were lost.
- [lost-takeovers-file](bug-lost-takeovers-file.md): A deleted `takeovers.json` made the audit report broken promises.
- [lost-traces-erase-the-mirror](bug-lost-traces-erase-the-mirror.md): A host that lost its traces too still overwrote its mirror.
- [lost-write-could-pass](bug-lost-write-could-pass.md): A write that swapchain itself had lost could have passed the audit.
- [mapped-write-died-on-a-full-disk](bug-mapped-write-died-on-a-full-disk.md): Nodes died of SIGBUS on a full disk that reserves no room.
- [margin-of-shortened-runs](bug-margin-of-shortened-runs.md): `buy` took its margin from shortened runs.
- [mending-stops-time](bug-mending-stops-time.md): Mending many older files stopped a machine's time for half a minute.
- [mirror-with-a-hole](bug-mirror-with-a-hole.md): A mirror that lacked writes in its middle passed for whole.
- [more-memories-refuse-purification](bug-more-memories-refuse-purification.md): More memories, or a later fade, made a purified route a refusal.
- [more-stale-sweeps](bug-more-stale-sweeps.md): Sweeps still missed some edits, and a large table was hashed within a call.
- [mute-voter-blocks-a-takeover](bug-mute-voter-blocks-a-takeover.md): One machine that could not vote blocked a takeover among five.
- [names-became-emoji](bug-names-became-emoji.md): `plan` put emoji in names, and cut off numbers.
- [new-address-in-a-run](bug-new-address-in-a-run.md): A replacement with a new address never joined a `run`.
- [new-folder-kept-a-wrong-scenario](bug-new-folder-kept-a-wrong-scenario.md): A host that was turned away for its scenario then refused the right one.
- [new-run-gives-old-results](bug-new-run-gives-old-results.md): A new run printed an earlier run's figures.
- [no-checkpoint-after-a-resume](bug-no-checkpoint-after-a-resume.md): Now and then a resumed `run` never saved another checkpoint.
- [no-faults-on-an-old-clock](bug-no-faults-on-an-old-clock.md): `fault` was refused on an old clock.
- [nodes-kept-every-burst](bug-nodes-kept-every-burst.md): Nodes kept the memory of every burst.
- [notebook-ran-old-helper](bug-notebook-ran-old-helper.md): A notebook ran the old version of an edited helper.
- [numpy-integers-in-actions](bug-numpy-integers-in-actions.md): A policy could not give NumPy's integers.
- [old-clusters-share-an-identity](bug-old-clusters-share-an-identity.md): Two clusters of an earlier release shared an identity.
- [old-clusters](bug-old-clusters.md): A very old cluster killed its sites.
- [old-code-logged-as-new](bug-old-code-logged-as-new.md): A sweep logged the old code's results under the edited file.
- [old-folder-on-resume](bug-old-folder-on-resume.md): A machine with an old folder was thrown out of a resumed run.
- [old-segments-choke-a-circuit](bug-old-segments-choke-a-circuit.md): `plan` expected 1.4 pairs a second, and a run gave 12.
- [old-tunnel-blocks-the-new](bug-old-tunnel-blocks-the-new.md): `up` just after `down --now` could leave no tunnel.
- [old-tunnel-vouches](bug-old-tunnel-vouches.md): A crashed launcher's folder, or a snapshot of a dead host's, commanded another cluster.
- [older-trace-in-a-crashed-folder](bug-older-trace-in-a-crashed-folder.md): A backup's trace in a crashed cluster's folder passed for whole.
- [one-comma-multiplied](bug-one-comma-multiplied.md): One decimal comma made 1.125 run as 1,125.
- [one-command-wipes-twice](bug-one-command-wipes-twice.md): One `fault wipe` wiped a site twice.
- [one-machines-udp](bug-one-machines-udp.md): The loss of one machine's UDP ended a `run` on every machine.
- [one-override-replaces-another](bug-one-override-replaces-another.md): One `--set` or `--vary` replaced another without a word.
- [open-after-the-last-fixes](bug-open-after-the-last-fixes.md): What the last fixes of the planner and the audit got wrong.
- [open-pair-forgotten](bug-open-pair-forgotten.md): A site forgot a pair that was still open.
- [open-requests-left-out-of-waits](bug-open-requests-left-out-of-waits.md): Requests that were open at the end were left out of the waits.
- [ordinary-lists-misread](bug-ordinary-lists-misread.md): The fixes for misread files misread some ordinary ones.
- [own-prices-halve-the-rate](bug-own-prices-halve-the-rate.md): A timetable gave less than half of its estimate.
- [pair-the-other-end-never-received](bug-pair-the-other-end-never-received.md): An application used a pair that the other end never received.
- [pairs-on-one-disk-counted](bug-pairs-on-one-disk-counted.md): Two tables counted pairs that were on one disk only.
- [parameter-became-text](bug-parameter-became-text.md): A parameter of `None` or `False` arrived as text.
- [partial-cuts](bug-partial-cuts.md): A broken wire froze the cluster, or blocked a takeover.
- [parts-drift-apart](bug-parts-drift-apart.md): Machines with unconnected parts of a network drifted apart in time.
- [percent-in-a-heading](bug-percent-in-a-heading.md): A percent sign in a table's heading was thrown away.
- [places-that-share-a-name](bug-places-that-share-a-name.md): `import` fused places that share a name.
- [plain-text-in-a-compressed-log](bug-plain-text-in-a-compressed-log.md): After a takeover, a policy's compressed log got plain text.
- [plan-without-delays](bug-plan-without-delays.md): `plan` crashed on the published examples.
- [planner-circles](bug-planner-circles.md): The planner never ended on one network in 57,000.
- [plans-fill-memory](bug-plans-fill-memory.md): A site grew with every new term that a client asked for.
- [plans-share-was-no-bound](bug-plans-share-was-no-bound.md): A run served far more than `plan`'s "at most".
- [polars-in-a-node-hangs](bug-polars-in-a-node-hangs.md): A Polars query in a policy's call hung `run` and `up`.
- [polling-stalls-the-cluster](bug-polling-stalls-the-cluster.md): A program that polled `ask` stalled the cluster.
- [power-cut-after-a-restore](bug-power-cut-after-a-restore.md): A power cut after a restore emptied the ledgers.
- [power-cut-at-the-end](bug-power-cut-at-the-end.md): A run counted as finished before its files were safe.
- [power-cut-loses-fault-log](bug-power-cut-loses-fault-log.md): A power cut erased the log of faults.
- [pressed-crowd-held-the-far-site](bug-pressed-crowd-held-the-far-site.md): A crowd with short deadlines left its route half idle.
- [printing-policy](bug-printing-policy.md): A policy that printed failed under `up`.
- [purchase-misses-on-other-seeds](bug-purchase-misses-on-other-seeds.md): A purchase missed its wait on other seeds.
- [purified-deadline-never-met](bug-purified-deadline-never-met.md): A circuit accepted deadlines that it could not meet.
- [purified-route-gives-no-pair](bug-purified-route-gives-no-pair.md): A route that was planned with purification gave no pair.
- [quick-link-beside-a-slow-one](bug-quick-link-beside-a-slow-one.md): A link with no delay tried every microsecond beside links of 20 ms.
- [read-error-taken-for-damage](bug-read-error-taken-for-damage.md): A few failed reads emptied both copies of a ledger.
- [real-loss-called-a-broken-promise](bug-real-loss-called-a-broken-promise.md): The audit took lost files for broken promises, and a loss of both disks was not said.
- [real-stop-leaves-requests-open](bug-real-stop-leaves-requests-open.md): Requests that a real stop or crash left open did not fail the run.
- [really-lost-disk](bug-really-lost-disk.md): A file that was really lost or older was misread.
- [receiver-loses-bits](bug-receiver-loses-bits.md): `receiver.mjs` printed pairs without their bits.
- [receiver-of-a-copy](bug-receiver-of-a-copy.md): The JavaScript example, given a copy of a live folder, used the original's pairs.
- [redials-filled-the-site](bug-redials-filled-the-site.md): A site with room refused a client as `too_many_clients`.
- [refusal-of-another-command](bug-refusal-of-another-command.md): `ask` got another command's refusal.
- [refusal-stalls-a-cluster](bug-refusal-stalls-a-cluster.md): A refusal for fidelity stalled a live cluster.
- [refusal-without-proof](bug-refusal-without-proof.md): Clients believed a refusal without the proof.
- [refused-host-changes-its-folder](bug-refused-host-changes-its-folder.md): A host that was turned away had already changed its folder.
- [refused-then-accepted](bug-refused-then-accepted.md): A refused key was accepted later.
- [refused-though-a-route-fits](bug-refused-though-a-route-fits.md): A request was refused although a route fitted.
- [replacement-new-address](bug-replacement-new-address.md): A replacement machine with a new address never joined.
- [requests-in-step](bug-requests-in-step.md): Two requests kept each other out until both expired.
- [restart-reads-the-history](bug-restart-reads-the-history.md): Each restart of a site stopped the cluster while it checked its history.
- [restarted-holder](bug-restarted-holder.md): A lost machine is not taken over if the holder of its mirror has restarted.
- [restarted-host-waits-for-minutes](bug-restarted-host-waits-for-minutes.md): A restarted host answered nothing for minutes.
- [restore-asks-needless-mirrors](bug-restore-asks-needless-mirrors.md): A restore depended on every mirror server.
- [restored-file-gave-a-false-gap](bug-restored-file-gave-a-false-gap.md): A ledger file that came back from its mirror gave whole traces a gap.
- [resume-by-hand-after-an-upgrade](bug-resume-by-hand-after-an-upgrade.md): After an upgrade, `host --resume` refused a machine that had missed the end.
- [resume-deletes-other-ranks](bug-resume-deletes-other-ranks.md): Resuming a finished run on fewer machines deleted results.
- [resume-missed-a-text-with-a-dot](bug-resume-missed-a-text-with-a-dot.md): `--resume` missed a changed text such as "model.v2", or another folder of tables.
- [resume-missed-a-variable](bug-resume-missed-a-variable.md): `--resume` missed a changed environment variable that a policy read in a call.
- [resume-missed-what-a-library-read](bug-resume-missed-what-a-library-read.md): `--resume` missed an edit to a file that a library had read.
- [resume-misses-a-chosen-function](bug-resume-misses-a-chosen-function.md): `--resume` missed that the environment had chosen another function.
- [resume-mixed-tables-in-a-copied-project](bug-resume-mixed-tables-in-a-copied-project.md): `--resume` went on with another table in a copied project, or with a new variable.
- [resume-mixed-two-tables](bug-resume-mixed-two-tables.md): `--resume` mixed two versions of a policy's table, or refused one that had not changed.
- [resume-of-a-copied-project](bug-resume-of-a-copied-project.md): `--resume` in a copy of a project missed an edit to the copy's table.
- [resume-passes-without-files](bug-resume-passes-without-files.md): `--resume` of a finished run passed without its files.
- [resume-refused-a-copy-a-log-and-a-stamp](bug-resume-refused-a-copy-a-log-and-a-stamp.md): `--resume` refused an unedited copy, a log's name and a time stamp.
- [resume-refuses-an-unedited-policy](bug-resume-refuses-an-unedited-policy.md): `--resume` refused, at random, a policy that nobody had edited.
- [resume-without-keepers](bug-resume-without-keepers.md): `--resume` wiped a run that had no keepers.
- [returned-traces-unused-after-rounds](bug-returned-traces-unused-after-rounds.md): A returned machine's traces stayed unchecked once the live audit had held a round.
- [returned-traces-unused](bug-returned-traces-unused.md): The audit did not use the traces of a machine that was back after a takeover.
- [rolling-restart-stops-all](bug-rolling-restart-stops-all.md): A quick rolling restart stopped the whole cluster.
- [round-ignores-a-returned-machine](bug-round-ignores-a-returned-machine.md): A round of the live audit ignored the traces of a machine that was back.
- [rounds-miss-a-reused-identity](bug-rounds-miss-a-reused-identity.md): Rounds did not report an identity that was reused after a restart.
- [search-forgets-its-verdicts](bug-search-forgets-its-verdicts.md): A worker's death threw away a whole search.
- [second-ctrl-c-hangs-the-audit](bug-second-ctrl-c-hangs-the-audit.md): A second Ctrl-C left an audit and its workers hanging.
- [settings-showed-defaults](bug-settings-showed-defaults.md): The report's settings showed defaults that no node had.
- [short-cuts](bug-short-cuts.md): What a short cut took depended on the machines.
- [short-waiting-fault-crawls](bug-short-waiting-fault-crawls.md): A waiting fault with a tiny `for_ms` slows a run on several machines.
- [sigchld-ignored](bug-sigchld-ignored.md): `sim` died at its first checkpoint if SIGCHLD was ignored.
- [sigterm-ends-the-cluster](bug-sigterm-ends-the-cluster.md): SIGTERM to one host ended the whole cluster.
- [sigterm-lost-in-takeover](bug-sigterm-lost-in-takeover.md): A takeover made a host forget its SIGTERM.
- [silent-spare-outlives-down](bug-silent-spare-outlives-down.md): A silent spare outlived `down`.
- [simulations-stay-in-memory](bug-simulations-stay-in-memory.md): Every simulation stayed in memory.
- [simultaneous-faults-were-numbered-by-host](bug-simultaneous-faults-were-numbered-by-host.md): Faults of one moment had other numbers on several machines.
- [site-names-became-numbers](bug-site-names-became-numbers.md): A sweep turned sites' names into numbers.
- [sites-at-other-nodes](bug-sites-at-other-nodes.md): `--sites` chose other nodes than those named.
- [sites-lag-for-good](bug-sites-lag-for-good.md): One machine's sites took most of a second for every command.
- [slips-in-the-fixes-for-clients](bug-slips-in-the-fixes-for-clients.md): Three slips in the fixes for clients.
- [slow-answer-costs-pairs](bug-slow-answer-costs-pairs.md): A program lost its pairs while its site kept it waiting.
- [slow-link-never-finishes-purifying](bug-slow-link-never-finishes-purifying.md): A circuit that purifies twice on a slow link gave no pair.
- [slow-live-copy](bug-slow-live-copy.md): A slow copy of a live folder lacks what was confirmed before it began.
- [slow-machine-not-relieved](bug-slow-machine-not-relieved.md): A slow machine among 16 was never relieved.
- [slow-plans-silence-sites](bug-slow-plans-silence-sites.md): Requests that need purification silenced every site.
- [slurm-and-ssh-options](bug-slurm-and-ssh-options.md): The Slurm recipe and the launcher's ssh lacked options.
- [small-untruths-on-pages](bug-small-untruths-on-pages.md): Smaller wrong statements on the pages.
- [sound-disk-blamed](bug-sound-disk-blamed.md): A sound disk was said to have an input/output error.
- [spare-announces-a-false-loss](bug-spare-announces-a-false-loss.md): A loss was announced though the mirror was whole.
- [spare-speaks-for-the-cluster](bug-spare-speaks-for-the-cluster.md): A spare was taken for the rest of the cluster.
- [speed-of-zero](bug-speed-of-zero.md): An unknown speed was reported as 0.
- [spoilt-file-at-a-start](bug-spoilt-file-at-a-start.md): One spoilt file made `up` crash, or start only halfway.
- [spoilt-mirror-vouched-for](bug-spoilt-mirror-vouched-for.md): An heir trusted a mirror that was gone or damaged.
- [sqlite-goes-by-the-folders-name](bug-sqlite-goes-by-the-folders-name.md): A forgotten run made a file beside the ledger of a new one.
- [stale-copies-of-host-folders](bug-stale-copies-of-host-folders.md): `check` called promises broken when it was given older copies.
- [stale-cursor](bug-stale-cursor.md): A cursor from another history skipped deliveries.
- [stale-vote](bug-stale-vote.md): A vote that had failed took over a healthy machine.
- [starved-at-poor-swaps](bug-starved-at-poor-swaps.md): At swap success 0.5, a quarter of `continental`'s clients got nothing.
- [starved-by-sequential-circuits](bug-starved-by-sequential-circuits.md): Under `greedy`, sequential circuits left some clients without a pair.
- [starved-under-overload](bug-starved-under-overload.md): Clients of long routes went unserved under tenfold overload.
- [stopped-audit](bug-stopped-audit.md): A run never ended if its last audit was stopped.
- [stopped-call-ended-a-node-later](bug-stopped-call-ended-a-node-later.md): A call that returned just as it was stopped could end its process later.
- [suspended-client-gave-up](bug-suspended-client-gave-up.md): A client that was suspended while it dialled gave up as it woke.
- [suspended-run-gives-up](bug-suspended-run-gives-up.md): A suspended run gave up as it woke.
- [sweep-counted-runs-twice](bug-sweep-counted-runs-twice.md): A sweep counted runs twice where two ranges meet.
- [swept-chain-ignores-tables](bug-swept-chain-ignores-tables.md): A swept chain ignored its table of demand.
- [takeover-ends-survivors](bug-takeover-ends-survivors.md): A takeover ended the survivors.
- [takeover-forgets-a-lost-file](bug-takeover-forgets-a-lost-file.md): A takeover made a host forget that it had lost its files.
- [takeover-leaks-descriptors](bug-takeover-leaks-descriptors.md): Each takeover left descriptors open.
- [takeover-silences-every-site](bug-takeover-silences-every-site.md): A takeover silences every site.
- [takeover-skips-time](bug-takeover-skips-time.md): A takeover skipped simulated time, and sometimes far too much.
- [takeover-took-a-broken-copy](bug-takeover-took-a-broken-copy.md): A takeover threw away a good import of a policy for a broken copy.
- [takeovers-dropped-faults](bug-takeovers-dropped-faults.md): Takeovers dropped faults from the audit, or gave it wrong ones.
- [takeovers-in-turn-lose-the-live-audit](bug-takeovers-in-turn-lose-the-live-audit.md): Takeovers of every machine in turn lose the live audit's results.
- [terms-not-finite](bug-terms-not-finite.md): An infinite term became the default.
- [thousands-refused](bug-thousands-refused.md): `2,400` was refused although the file showed its decimal mark.
- [thread-hangs-at-close](bug-thread-hangs-at-close.md): A thread hung if its site was closed meanwhile.
- [three-silent-losses](bug-three-silent-losses.md): The loss of both copies went unannounced in four ways.
- [tight-deadline-after-load](bug-tight-deadline-after-load.md): A tight deadline expired on a route that had just become idle.
- [timer-serial-wraps](bug-timer-serial-wraps.md): `run` and `sim` differed after 2^22 timers.
- [times-off-in-the-last-bit](bug-times-off-in-the-last-bit.md): The tables' times were off in their last bit.
- [torn-history](bug-torn-history.md): A damaged history file was believed.
- [trace-did-not-show-its-shortfall](bug-trace-did-not-show-its-shortfall.md): An older copy of a trace gave false violations.
- [tunnel-drops-resets](bug-tunnel-drops-resets.md): A tunnel did not pass on a reset.
- [tunnel-ends-in-silence](bug-tunnel-ends-in-silence.md): The launcher's tunnel ended after 20 seconds of silence.
- [two-requests-take-each-others-late-tries](bug-two-requests-take-each-others-late-tries.md): Two requests got no pair where one alone is served.
- [two-tests-that-raced](bug-two-tests-that-raced.md): Two tests of clusters raced with the system.
- [unit-in-a-named-length](bug-unit-in-a-named-length.md): `--length 'Route length(m)'` was read as kilometres.
- [unknowns-shown-as-facts](bug-unknowns-shown-as-facts.md): With a trace missing, the report printed unknowns as facts.
- [up-ends-the-cluster](bug-up-ends-the-cluster.md): `up` ended a live cluster if it could not reach one lost machine.
- [up-forgets-its-options](bug-up-forgets-its-options.md): `up --out` forgot `--take-over-after never`.
- [up-forgot-a-lost-fault-log](bug-up-forgot-a-lost-fault-log.md): `up` forgot that a fault log was lost.
- [up-forgot-a-violation](bug-up-forgot-a-violation.md): `up` and `down` made the audit forget some violations.
- [up-refuses-a-finished-run](bug-up-refuses-a-finished-run.md): `up` refused a finished run that had lost a machine.
- [upgrade-of-a-run-that-lost-a-machine](bug-upgrade-of-a-run-that-lost-a-machine.md): After an upgrade, `up` refused a finished run that had lost a machine.
- [urgent-beside-bulk](bug-urgent-beside-bulk.md): Urgent requests all expired beside many large ones.
- [urgent-beside-far-bulk](bug-urgent-beside-far-bulk.md): An urgent client's requests expire beside bulk from the far site.
- [urgent-beside-the-peers-chains](bug-urgent-beside-the-peers-chains.md): Urgent requests expired behind the chains that the peer had booked.
- [use-refused-while-busy](bug-use-refused-while-busy.md): A use that was sent in time was refused.
- [void-pairs-of-a-fault](bug-void-pairs-of-a-fault.md): A fault's count of void pairs contradicted the explanations.
- [vote-left-open](bug-vote-left-open.md): A vote whose host had died stayed open for good.
- [wait-from-a-second-submission](bug-wait-from-a-second-submission.md): A wait ran from the second submission if the first was in a gap.
- [waiting-fault-dropped](bug-waiting-fault-dropped.md): `down` and `up` dropped a fault that was waiting for its moment.
- [waiting-host-mutes-others](bug-waiting-host-mutes-others.md): A host that waited to join silenced healthy machines.
- [waiting-policy-in-a-thread](bug-waiting-policy-in-a-thread.md): Outside the main thread, a policy that waits was never stopped.
- [wall-time-sets-the-end](bug-wall-time-sets-the-end.md): Wall time set the end of a run on several machines.
- [wipes-fire-again-without-a-checksum](bug-wipes-fire-again-without-a-checksum.md): Wipes fired again where no checksum showed that the log had gone back.
- [wipes-fire-again](bug-wipes-fire-again.md): On one machine, wipes fired again once their log was lost.
- [workbook-cells](bug-workbook-cells.md): A workbook's percent cells, errors and stray cells were misread.
- [writes-skipped-after-a-restore](bug-writes-skipped-after-a-restore.md): Writes were acknowledged and then skipped, after a restore.
- [written-duration-forgotten](bug-written-duration-forgotten.md): A written `duration_ms` that equals the default was forgotten.
