# The journal

Each entry records one design decision: the problem, the options that were tried, their figures and the reason for the choice.
[The bugs](bugs/README.md) have a folder of their own.
An entry describes the code as it was then, so its figures and paths may be old. The [manual](../README.md#manual) describes today's.
A note in italics names the later entries that replace one, wholly or in part.

## Agreeing on a pair

- [carrying-results](carrying-results.md): Why leases travel with the swap results.
- [lease-on-the-herald](lease-on-the-herald.md): An end's lease rides its herald.
- [a-sent-lease-decides](a-sent-lease-decides.md): No cancel or deadline stops a pair whose lease has left.
- [ending-a-request](ending-a-request.md): A request ends only after its pairs' verdicts.
- [one-agreement](one-agreement.md): One state machine opens the pairs of chains and circuits.
- [second-routes](second-routes.md): Copies of a pair's last messages go by another route.
- [falling-back](falling-back.md): An end that misses the confirm opens the pair as `leased`. *Replaced by [bug-pair-the-other-end-never-received](bugs/pair-the-other-end-never-received.md).*
- [waiting-after-a-restart](waiting-after-a-restart.md): What a restarted node waits for.

## Lost messages and dead relays

- [repairing-loss](repairing-loss.md): Links repair loss below the chains. *Partly replaced by [cheaper-repeats](cheaper-repeats.md).*
- [cheaper-repeats](cheaper-repeats.md): Which messages a lossy link repeats, and how.
- [dead-relays](dead-relays.md): Getting round a dead relay, and short outages.

## Ledgers and disks

- [ledger-and-scheduler](ledger-and-scheduler.md): The ledger says what happened, and the scheduler listens.
- [two-streams](two-streams.md): Why a ledger has one stream for each site.
- [restoring-a-ledger](restoring-a-ledger.md): A wiped site fetches its ledgers in bulk. *Partly replaced by [long-ledgers](long-ledgers.md).*
- [long-ledgers](long-ledgers.md): Summaries make restarts quick, and packs make disks small.
- [verdicts-without-causes](verdicts-without-causes.md): Verdicts whose request or report was lost with both disks.
- [write-log](write-log.md): A machine's sites share their syncs.
- [full-disks](full-disks.md): What each part does on a full disk.
- [failing-disks](failing-disks.md): I/O errors, odd file systems, and how long a drain may take.
- [released-folders](released-folders.md): Testing that each release's folders still open.
- [fewer-crossings](fewer-crossings.md): A shorter way from a request to its verdict.
- [proving-a-start](proving-a-start.md): A start must prove that it continues the last, or the numbers jump.

## Planning

- [swap-order](swap-order.md): Nested, sequential and aligned timetables.
- [tries-per-link](tries-per-link.md): How many tries a link gets.
- [late-rounds](late-rounds.md): Further tries while a chain can wait.
- [fidelity](fidelity.md): Planning for a pair's fidelity.
- [admitting-by-the-usual-time](admitting-by-the-usual-time.md): Admitting a deadline by the time that a first pair usually takes.
- [imitating-worse-memories](imitating-worse-memories.md): Deciding a purification on imagined memories, so that better ones are not refused.
- [slower-links](slower-links.md): Sites plan with the delays that nodes measure.
- [prices](prices.md): Routing by the nodes' prices.
- [planning-a-part](planning-a-part.md): How `plan` answers for a very large network.
- [planning-speed](planning-speed.md): Route searches of our own.
- [a-bound-beside-the-search](a-bound-beside-the-search.md): A bound on fidelity, beside the search.

## Scheduling

- [booking](booking.md): Calendars, and who waits. *Partly replaced by [sharing](sharing.md).*
- [declines](declines.md): What follows when a node has no room.
- [lone-links](lone-links.md): A lone link gives up chains that waste its memories.
- [no-fixed-windows](no-fixed-windows.md): Windows follow from the route and the hardware.
- [admission](admission.md): Who is let in under overload.
- [trials-of-two-admission-rules](trials-of-two-admission-rules.md): Two other rules of admission, and why they lost.
- [sharing](sharing.md): Fair queues, priorities and urgent requests. *Partly replaced by [exact-shares](exact-shares.md).*
- [exact-shares](exact-shares.md): A clock for each queue, the ratios of priorities, and who counts in a lane's weight.
- [greedy](greedy.md): The first greedy scheduler. *Replaced by [circuit-plans](circuit-plans.md).*
- [own-rules-at-a-site](own-rules-at-a-site.md): A researcher's own admission, queue and routes.
- [tolls](tolls.md): Tolls, built and taken back.

## Circuits

- [circuit-plans](circuit-plans.md): Nesting trees, cut-offs and memories. *Partly replaced by [rehearsing-circuits](rehearsing-circuits.md).*
- [rehearsing-circuits](rehearsing-circuits.md): The planner plays a circuit through before it trusts it. *Partly replaced by [rehearsing-timetables](rehearsing-timetables.md).*
- [rehearsing-timetables](rehearsing-timetables.md): The rate that `plan` gives a timetable, and routes that give no pair.
- [circuit-or-timetable](circuit-or-timetable.md): The first rule for choosing between them. *Replaced by [choosing-by-cost](choosing-by-cost.md) and [sharing-circuits](sharing-circuits.md).*
- [choosing-by-cost](choosing-by-cost.md): How `auto` chooses a circuit or a timetable. *Replaced by [choosing-by-result](choosing-by-result.md).*
- [choosing-by-result](choosing-by-result.md): Rehearsals choose a circuit's order and cut-off, and between a circuit and a timetable.
- [choosing-for-batches](choosing-for-batches.md): The choice for clients of several pairs and for the longest waits, circuits whose clients wait, and parallel routes.
- [circuits](circuits.md): Circuits beside chains on a busy network. *Partly replaced by [sharing-circuits](sharing-circuits.md).*
- [sharing-circuits](sharing-circuits.md): How circuits borrow memories, grow and take turns. *Partly replaced by [booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md).*
- [booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md): The roofline with poor swaps, and when and how widely circuits book.
- [purification](purification.md): Who leads a step, what travels with a result, and how rounds are planned.
- [purification-rotations](purification-rotations.md): Each round has the rotation that suits the noise, and the best for one round is not always the best for two.
- [policy-interface](policy-interface.md): The functions that a researcher writes. *Partly replaced by [mistakes-in-own-code](mistakes-in-own-code.md).*
- [mistakes-in-own-code](mistakes-in-own-code.md): Containing, counting and showing those functions' mistakes.
- [sealed-code](sealed-code.md): A run owns a sealed copy of the user's code.
- [link-pairs](link-pairs.md): Pairs that belong to their link. *Partly replaced by [choosing-to-pool](choosing-to-pool.md).*
- [choosing-to-pool](choosing-to-pool.md): A switch rehearses the sites that really compete, with and without pooling.
- [a-horizon-for-circuits](a-horizon-for-circuits.md): A horizon for circuits' bookings serves no more clients.

## The physical model

- [ticks-and-zero-delays](ticks-and-zero-delays.md): Time in slots, and messages that take no time. *Partly replaced by [published-values](published-values.md).*
- [published-values](published-values.md): Reproducing waiting times from the literature.
- [fibre-loss](fibre-loss.md): A link's success from its length.
- [link-noise](link-noise.md): A link's noise is a fidelity and three shares. *Partly replaced by [purification-rotations](purification-rotations.md).*
- [one-number-for-storage](one-number-for-storage.md): T1, T2 and nodes that differ, without a longer lease.
- [sites-that-relay](sites-that-relay.md): A node that is both a site and a repeater.
- [key-rate](key-rate.md): How the secret-key rate is summed.
- [hardware-presets](hardware-presets.md): Numbers for real devices.
- [link-models](link-models.md): Link models are asked once, as the scenario is read.
- [emitters](emitters.md): Nodes share their emitters by a common order, with no message.
- [links-that-change](links-that-change.md): Sites plan for stages of a schedule.
- [summing-up-failed-tries](summing-up-failed-tries.md): A timetable's failed tries share one record.

## Processes and time

- [hosts-and-nursery](hosts-and-nursery.md): One host for each machine, and a server that only forks. *Partly replaced by [real-crashes](real-crashes.md) and [taking-turns](taking-turns.md).*
- [keeping-time](keeping-time.md): Nodes that trailed a clock tied to the wall. *Replaced by [taking-turns](taking-turns.md).*
- [taking-turns](taking-turns.md): A node runs only when no earlier message can reach it.
- [real-crashes](real-crashes.md): Surviving real kills and stops.
- [faults-at-most-once](faults-at-most-once.md): No fault is carried out twice.
- [checkpoints](checkpoints.md): Saving a run, and going on. *Partly replaced by [cheaper-checkpoints](cheaper-checkpoints.md).*
- [assumptions](assumptions.md): What the code assumed of the system and its libraries. *Partly replaced by [keeping-time](keeping-time.md), [real-crashes](real-crashes.md), [write-log](write-log.md) and [full-disks](full-disks.md).*
- [live-metrics](live-metrics.md): Metrics and the live page come from a process that only asks.

## Many machines

- [many-machines](many-machines.md): What bounds their speed, and how the parts fit together.
- [clock-alignment](clock-alignment.md): Clocks that followed the foremost machine. *Replaced by [many-machines](many-machines.md).*
- [the-bridge](the-bridge.md): What a real round trip must cost.
- [placement](placement.md): Placing nodes on machines of unequal speed. *Partly replaced by [moving-nodes](moving-nodes.md).*
- [hosts-on-one-machine](hosts-on-one-machine.md): What four hosts cost beside one.
- [scaling-to-100-machines](scaling-to-100-machines.md): The targets for up to 100 machines, and the misses.
- [tls](tls.md): TLS from the run's key.
- [mirrors](mirrors.md): Copies of a machine's disks on another. *Replaced by [three-copies](three-copies.md).*
- [majority](majority.md): Reservations, and the right to serve. *Replaced by [up-on-the-council](up-on-the-council.md).*
- [failing-machines](failing-machines.md): What a failing machine costs. *Partly replaced by [recovery](recovery.md) and [takeover](takeover.md).*
- [takeover](takeover.md): Under `up`, the others restart a lost machine's nodes. *Replaced by [up-on-the-council](up-on-the-council.md).*
- [recovery](recovery.md): A `run` goes on without a lost machine. *Partly replaced by [cheaper-checkpoints](cheaper-checkpoints.md) and [moving-nodes](moving-nodes.md), and by [host-and-shard](host-and-shard.md).*
- [council](council.md): One Raft log for a cluster's decisions, which bears old and empty folders.
- [founding-in-the-simulator](founding-in-the-simulator.md): The roll call as a state machine, under the council's simulator.
- [host-and-shard](host-and-shard.md): A host without nodes, and a `run` on the council.
- [modes-apart](modes-apart.md): Rewinding and serving get their own reports, rules and shards, and share one supervisor.
- [one-record-of-health](one-record-of-health.md): Machines that flap, one record of who is fit, and one rule for choosing machines.
- [zones](zones.md): Spreading voters, copies and heirs over racks, and saying what can be lost.
- [restart](restart.md): Upgrading a cluster that is up, with all hosts at once.
- [three-copies](three-copies.md): Three copies of each write under `up`.
- [checkpoints-in-the-background](checkpoints-in-the-background.md): Saving while the run goes on, and when the traces call for it.
- [what-a-checkpoint-costs](what-a-checkpoint-costs.md): What a checkpoint costs, and the disk of a long run.
- [cheaper-checkpoints](cheaper-checkpoints.md): Why a checkpoint took so long to count, and two differences from `sim`.
- [moving-nodes](moving-nodes.md): Moving nodes away from a slow machine.
- [auditing-by-district](auditing-by-district.md): An audit whose rows stay on their machine, and what start-up costs on many.
- [failing-during-the-audit](failing-during-the-audit.md): A machine that fails during the audit.
- [dropping-traces-on-many-machines](dropping-traces-on-many-machines.md): Rounds of the audit across machines.
- [up-on-the-council](up-on-the-council.md): `up` on the council: only what was lost starts again.
- [following-the-map](following-the-map.md): Only the lost nodes restart: a running shard follows the map.
- [histories](histories.md): Telling histories apart without noticing a restore.
- [converting-old-folders](converting-old-folders.md): Old folders and lost maps take one way in.
- [backups](backups.md): A backup is one machine's folder at one simulated time.
- [numbers-after-a-restore](numbers-after-a-restore.md): After a restore, clients' positions and identities go on from the wall time.
- [balancing-all-the-time](balancing-all-the-time.md): Balancing all the time.
- [handovers](handovers.md): Joining and leaving: a takeover that is planned.
- [sending-by-the-least-bound](sending-by-the-least-bound.md): Sending by the least bound.
- [slow-machines](slow-machines.md): Finding a machine that is slower than the others, relieving it, and taking it back.
- [starved-hosts](starved-hosts.md): Timeouts that stretch when hosts are starved.
- [the-council-on-real-machines](the-council-on-real-machines.md): The council on real machines.
- [where-a-loss-spends-its-time](where-a-loss-spends-its-time.md): Where the silence after a machine's loss goes.
- [widest-cycles](widest-cycles.md): The narrowest cycle as a limit.
- [one-sync-for-all-owners](one-sync-for-all-owners.md): One sync for all of a holder's owners.
- [what-six-machines-lose](what-six-machines-lose.md): Where six real machines lose half of their summed rates, and how a machine is measured.
- [thirty-two-machines](thirty-two-machines.md): Crowded machines rest from the start, and where a recovery spends its time.
- [a-crowd-of-hosts](a-crowd-of-hosts.md): What kept 64 hosts from electing a leader.

## Outside clients

- [clients-in-time](clients-in-time.md): Getting a pair to a program before it closes.
- [resuming-clients](resuming-clients.md): Cursors, and the index behind them. *Partly replaced by [long-ledgers](long-ledgers.md).*
- [answers-that-last](answers-that-last.md): Cancels, deadlines and tokens across a crash.
- [gateway-speed](gateway-speed.md): How quick the gateway can be. *Continued in [thousands-of-clients](thousands-of-clients.md).*
- [thousands-of-clients](thousands-of-clients.md): A gateway in the site or in a warm process, idle connections, TLS, and long histories.
- [a-compiled-gateway](a-compiled-gateway.md): What an outside request must cost, compiling the gateway, the client's transport, late uses, and the wait after a machine's loss.
- [holding-the-clock](holding-the-clock.md): Lockstep, and a budget for holding the clock.
- [notes-in-no-time](notes-in-no-time.md): A site syncs its notes of messages and opened pairs while simulated time stands still.
- [netqasm](netqasm.md): Running NetQASM applications.
- [qubit-server](qubit-server.md): One server for the states of all qubits.
- [teams](teams.md): Teams and clients elsewhere.
- [sharing-a-sites-time](sharing-a-sites-time.md): A site's work for clients is their debt, which simulated time pays off.

## The audit

- [what-the-audit-checks](what-the-audit-checks.md): Every check, with its exceptions.
- [auditor-design](auditor-design.md): How the auditor is built.
- [judging-ends-that-differ](judging-ends-that-differ.md): When the auditor may blame the protocol.
- [auditing-circuits](auditing-circuits.md): Auditing many pairs under one identity.
- [audit-speed](audit-speed.md): Halving the audit's CPU time. *Partly replaced by [streaming-audit](streaming-audit.md).*
- [streaming-audit](streaming-audit.md): Checks on columns, and rounds that keep only what is open. *Partly replaced by [outside-ledgers-in-rounds](outside-ledgers-in-rounds.md).*
- [outside-ledgers-in-rounds](outside-ledgers-in-rounds.md): Letting outside clients' requests go, and checking what is told again.
- [long-ledgers-in-rounds](long-ledgers-in-rounds.md): Auditing a long ledger in rounds.

## Other checks

- [model-checking](model-checking.md): Checking the Rules with Spin.
- [checking-circuits](checking-circuits.md): The same Rules under any policy.
- [exploring-faults](exploring-faults.md): Searching random faults for a broken promise.
- [exploring-with-clients](exploring-with-clients.md): Adding outside clients to that search.
- [room-in-the-tests](room-in-the-tests.md): How much room the tests leave.
- [what-the-explorer-draws](what-the-explorer-draws.md): The explorer's cases, checks and excuses.
- [independent-check](independent-check.md): The witness, which judges only what clients heard.
- [machine-faults-from-outside](machine-faults-from-outside.md): The witness pauses, cuts off and restores whole machines.
- [takeovers-from-outside](takeovers-from-outside.md): Its stories of takeovers, moves and purified pairs, and what they found.
- [checking-the-release](checking-the-release.md): New client stories for 0.2.0, and what they found.
- [testing-guards](testing-guards.md): A test for each guard.
- [loosened-checks](loosened-checks.md): Checks that were loosened.
- [the-manuals-exceptions](the-manuals-exceptions.md): The manual's exceptions to the promises.
- [a-quicker-suite](a-quicker-suite.md): Ordering the tests, and admitting them by their processes.
- [tests-on-any-machine](tests-on-any-machine.md): Tests that pass on a fast machine and on a busy one.
- [open-leads](open-leads.md): What outside checks suspect, and nobody has reproduced yet.

## Speed and memory

- [figures-of-0.6.0](figures-of-0.6.0.md): The figures of 0.6.0.
- [where-the-time-goes](where-the-time-goes.md): Each phase of the main job beside its limit, and what the cores do.
- [figures-of-0.4.0](figures-of-0.4.0.md): Timings that were not measured again for 0.5.0.
- [baseline](baseline.md): The first commit that ran `continental`.
- [compiling](compiling.md): Compiling the hot path.
- [work-per-event-at-a-relay](work-per-event-at-a-relay.md): The cost of an event at a relay.
- [work-per-request-at-a-site](work-per-request-at-a-site.md): The cost of a request at a site.
- [a-slimmer-ledger](a-slimmer-ledger.md): A ledger and a disk's path without msgspec, lists or boxed numbers.
- [waiting-for-a-sync](waiting-for-a-sync.md): A site waits for its sync in its core's queue, and several processes empty the log at a stop.
- [the-mover-is-the-limit](the-mover-is-the-limit.md): A crew of children moves each lap of the write log, and a clerk those of a holder.
- [a-slimmer-scheduler](a-slimmer-scheduler.md): Fewer objects on a request's way through intake and the queues.
- [what-a-chain-costs](what-a-chain-costs.md): A request's messages, and three savings that failed.
- [cheaper-circuits](cheaper-circuits.md): The CPU time of a circuit's pair. *Partly replaced by [slim-roles](slim-roles.md).*
- [fewer-objects-a-turn](fewer-objects-a-turn.md): Fewer objects and cache misses in a node's turn.
- [a-cheaper-turn](a-cheaper-turn.md): The cost of a node's turn under `run`.
- [the-whole-command](the-whole-command.md): Start-up, the drain and shutting down.
- [growing-networks](growing-networks.md): What grew with the network.
- [leaks](leaks.md): What grew with the length of a run.
- [trains](trains.md): Trains: fewer messages, and no more speed.
- [cold-turns](cold-turns.md): Less cold memory in a turn. *Partly replaced by [shared-machinery](shared-machinery.md).*
- [before-and-after-the-run](before-and-after-the-run.md): Before and after the run.
- [sharing-pages-again](sharing-pages-again.md): Sharing pages again.
- [sim-on-every-core](sim-on-every-core.md): `sim` on every core. *Partly replaced by [shared-machinery](shared-machinery.md).*
- [direct-objects](direct-objects.md): Making objects without Python, and why the rate will not double.
- [the-last-seconds-of-a-command](the-last-seconds-of-a-command.md): The last seconds of a command.
- [around-the-run-again](around-the-run-again.md): The start, the stop and the audit, a third time.
- [the-last-few-percent](the-last-few-percent.md): The last few percent: less memory, and no more speed.
- [shared-machinery](shared-machinery.md): Messages that wait as bytes, districts out of lock-step, and a prefetch that lost.
- [what-0.7.0-left-out](what-0.7.0-left-out.md): Parting fixes and speed work from the features that were built beside them.
- [districts-in-step](districts-in-step.md): Pipes in shared memory for `sim`, the main job's roofline, and a search for numbers that wrap.
- [slim-roles](slim-roles.md): Slim roles for chains and circuits.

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
- [partial-inputs](partial-inputs.md): A report knows which of its inputs are whole.
- [showing-the-grade](showing-the-grade.md): Showing where the pairs' grade changes.
- [demand-as-a-rate](demand-as-a-rate.md): Poisson arrivals that survive crashes, and overrides of single cells.
- [what-to-buy](what-to-buy.md): The fewest memories for a stated wait.
- [sweeps](sweeps.md): Grids of runs that can be resumed.
- [physical-scenarios](physical-scenarios.md): `--physical`, how many clients fill a route, and which modes the repeaterless bound counts.
- [rate-against-distance](rate-against-distance.md): The field's standard figure in one command.
- [hopeless-requests](hopeless-requests.md): What a request that can hardly be served may cost the others.

## The code

- [names-and-layout](names-and-layout.md): Names, and the layout of the packages.
