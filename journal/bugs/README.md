# Bugs

Each says who found the bug, how it showed, its cause, the fix and its cost, and the test.

- [a-backup-had-a-later-wipe](a-backup-had-a-later-wipe.md): A backup had a wipe from after its time.
- [a-backup-in-the-first-round-of-the-audit](a-backup-in-the-first-round-of-the-audit.md): A backup during the audit's first round.
- [a-busy-teammate-closed-connections](a-busy-teammate-closed-connections.md): A busy program closed the connections of another in its application.
- [a-cached-log-stopped-a-takeover](a-cached-log-stopped-a-takeover.md): A log in a cached helper stopped a takeover.
- [a-clerk-outlived-its-host](a-clerk-outlived-its-host.md): A holder's clerk could outlive its host.
- [a-clock-below-zero](a-clock-below-zero.md): A clock below zero made a message that could not be sent.
- [a-closed-output-read-as-a-broken-promise](a-closed-output-read-as-a-broken-promise.md): A closed output read as a broken promise.
- [a-comparison-did-not-name-what-differed](a-comparison-did-not-name-what-differed.md): A comparison did not name what differed.
- [a-comparison-favoured-a-run-that-refused](a-comparison-favoured-a-run-that-refused.md): A comparison favoured a run that refused its requests.
- [a-copy-gave-numbers-out-again](a-copy-gave-numbers-out-again.md): A copy, a snapshot or a second restore gave numbers out again.
- [a-copy-has-all-that-is-written](a-copy-has-all-that-is-written.md): A stopped folder, or a snapshot, commanded another folder's cluster.
- [a-copy-ran-in-the-originals-joined-folders](a-copy-ran-in-the-originals-joined-folders.md): A copy ran in the original's folders of joined machines.
- [a-copy-unpacked-over-later-files](a-copy-unpacked-over-later-files.md): A copy that was unpacked over later files.
- [a-count-was-taken-for-a-fidelity](a-count-was-taken-for-a-fidelity.md): The interval of a count of refusals ended at 1.
- [a-crowd-in-lockstep-cost-n-cubed](a-crowd-in-lockstep-cost-n-cubed.md): A crowd in lockstep stopped the cluster for minutes, and paid for that.
- [a-cursor-skipped-events-after-a-double-loss](a-cursor-skipped-events-after-a-double-loss.md): A bare cursor skipped events after both disks were lost.
- [a-dark-link-refused-the-network](a-dark-link-refused-the-network.md): One dark link got a network refused.
- [a-default-changed-the-arrivals](a-default-changed-the-arrivals.md): A default deadline changed the arrivals.
- [a-default-was-taken-for-a-value](a-default-was-taken-for-a-value.md): A default was taken for a value.
- [a-deferred-history-starved-the-python-client](a-deferred-history-starved-the-python-client.md): A deferred history gave no verdicts, or took minutes.
- [a-direct-fibre-hid-the-chain](a-direct-fibre-hid-the-chain.md): A direct fibre hid the chain beside it.
- [a-doubt-was-answered-before-its-note](a-doubt-was-answered-before-its-note.md): A `send` that had timed out was lost with its machine, or with its program.
- [a-doubtful-last-copy-passed-the-check](a-doubtful-last-copy-passed-the-check.md): `status --check` passed though a ledger's last copy might be old.
- [a-drained-machine-could-not-join-again](a-drained-machine-could-not-join-again.md): A drained machine could not join again, and left a silent member.
- [a-drawn-key-ordered-lockstep-programs](a-drawn-key-ordered-lockstep-programs.md): A drawn key decided the order of lockstep programs.
- [a-dropped-login-in-other-words](a-dropped-login-in-other-words.md): A dropped login was not tried again with a current OpenSSH.
- [a-failing-disk-was-called-full](a-failing-disk-was-called-full.md): A site that waited for a failing disk called it full.
- [a-failing-scheme-hid-a-working-one](a-failing-scheme-hid-a-working-one.md): A scheme of purification that failed hid one that works.
- [a-fault-confirmed-in-a-handover](a-fault-confirmed-in-a-handover.md): A fault was confirmed during a handover, and never fired.
- [a-fetch-stopped-the-clock](a-fetch-stopped-the-clock.md): Fetching one site's file stopped every machine's time.
- [a-few-pairs-starved-in-a-crowd](a-few-pairs-starved-in-a-crowd.md): On a real map, requests for a few pairs starved beside those for one.
- [a-final-refusal-depended-on-the-burst](a-final-refusal-depended-on-the-burst.md): A final refusal depended on a request's place in an array.
- [a-first-process-kept-zombies](a-first-process-kept-zombies.md): A host that was a container's first process kept zombies.
- [a-flipped-bit-in-the-results](a-flipped-bit-in-the-results.md): A flipped bit changed a run's tables.
- [a-flipped-bit-revoked-every-token](a-flipped-bit-revoked-every-token.md): A flipped bit revoked every token.
- [a-flipped-header-bit-was-no-damage](a-flipped-header-bit-was-no-damage.md): A flipped bit in a ledger file's header stopped all sites.
- [a-folder-put-aside-kept-its-say](a-folder-put-aside-kept-its-say.md): The folder that was put aside for a restore controlled the restored cluster.
- [a-foreign-ledger-file-was-believed](a-foreign-ledger-file-was-believed.md): A ledger file from the wrong backup was believed.
- [a-forgotten-sender-was-taken-for-a-new-one](a-forgotten-sender-was-taken-for-a-new-one.md): A repeated `send` arrived twice at a site that many clients had called.
- [a-full-spare-inherits-nodes](a-full-spare-inherits-nodes.md): A spare with a full disk inherits nodes that it cannot start.
- [a-full-spare-outlived-down](a-full-spare-outlived-down.md): A spare with a full disk fell silent, and outlived `down`.
- [a-half-fetched-ledger-counted-as-a-copy](a-half-fetched-ledger-counted-as-a-copy.md): A half-fetched ledger counted as a copy.
- [a-handover-erased-the-notice-of-a-loss](a-handover-erased-the-notice-of-a-loss.md): A handover erased the notice of a loss, and the check ignored it.
- [a-handover-hid-a-rules-mistakes](a-handover-hid-a-rules-mistakes.md): A handover hid the mistakes of a user's rule.
- [a-handover-left-a-submission-unsettled](a-handover-left-a-submission-unsettled.md): A handover left a submission unsettled.
- [a-hanging-write-log-froze-all-machines](a-hanging-write-log-froze-all-machines.md): One hanging write log froze all machines.
- [a-hello-outgrew-its-line](a-hello-outgrew-its-line.md): A client with many peers could never reconnect.
- [a-herald-due-at-a-tick](a-herald-due-at-a-tick.md): A herald that was due just at a tick, and the idle try after every success.
- [a-hiccup-moved-all-copies-into-one-zone](a-hiccup-moved-all-copies-into-one-zone.md): A hiccup moved all copies of a ledger into one zone.
- [a-hosts-code-was-deleted](a-hosts-code-was-deleted.md): A cleaner or another machine deleted a host's code.
- [a-joined-machine-waited-for-its-own-vote](a-joined-machine-waited-for-its-own-vote.md): An emptied machine that had joined waited for its own vote.
- [a-joint-state-lacked-decay](a-joint-state-lacked-decay.md): A joint state lacked most of its decay.
- [a-junk-trace-ended-the-clock](a-junk-trace-ended-the-clock.md): A trace full of junk moved the clock past its end.
- [a-killed-audit-left-its-scratch](a-killed-audit-left-its-scratch.md): A killed audit left its scratch for good.
- [a-killed-worker-hung-the-audit](a-killed-worker-hung-the-audit.md): A killed worker hung the audit.
- [a-late-machine-revoked-every-token](a-late-machine-revoked-every-token.md): A late machine revoked every token.
- [a-leap-of-the-clock](a-leap-of-the-clock.md): Beside a crowd of next to no weight, light bulk got several times its share.
- [a-length-lost-to-the-straight-line](a-length-lost-to-the-straight-line.md): A length that was not understood gave way to the straight line.
- [a-light-crowd-of-small-requests](a-light-crowd-of-small-requests.md): A light crowd starved if it asked for two pairs at a time.
- [a-light-crowd-on-chains](a-light-crowd-on-chains.md): A light crowd with short deadlines got half its share on chains.
- [a-light-crowd-starves-on-circuits](a-light-crowd-starves-on-circuits.md): A crowd of low priority starved beside heavier circuits.
- [a-link-model-and-a-rule-hung](a-link-model-and-a-rule-hung.md): A link model and a rule that both used Polars hung.
- [a-live-copy-was-torn](a-live-copy-was-torn.md): A copy of a live folder could lack what was confirmed before it.
- [a-long-run-filled-its-disks](a-long-run-filled-its-disks.md): A long run filled its disks though it dropped its traces.
- [a-lost-backup-started-empty-in-silence](a-lost-backup-started-empty-in-silence.md): A restored backup that was lost started empty in silence.
- [a-lost-herald-ended-a-chain](a-lost-herald-ended-a-chain.md): A loss of 1% ruined a route with a link of many rounds.
- [a-lost-machine-ended-an-unedited-policys-run](a-lost-machine-ended-an-unedited-policys-run.md): A lost machine ended a run whose policy nobody had edited.
- [a-lost-qubit-was-called-used](a-lost-qubit-was-called-used.md): A use that had lost its qubit was then called `used`.
- [a-matrix-became-its-first-number](a-matrix-became-its-first-number.md): A matrix in a rule's state became its first number.
- [a-move-and-a-wipe-lost-a-note](a-move-and-a-wipe-lost-a-note.md): A move and then a wipe lost the note of an unread message.
- [a-moved-history-silenced-all-sites](a-moved-history-silenced-all-sites.md): A site that moved with a long history silenced all others.
- [a-name-outside-the-encoding](a-name-outside-the-encoding.md): A name that the output could not encode ended a command.
- [a-nameless-function-was-written](a-nameless-function-was-written.md): A scenario was written with a function that nothing could load.
- [a-neighbour-confirmed-an-heirs-fault](a-neighbour-confirmed-an-heirs-fault.md): A fault was still confirmed and never fired, and a restore dropped a waiting one.
- [a-new-folder-forgot-the-first-format](a-new-folder-forgot-the-first-format.md): A new folder forgot that an earlier release had begun the run.
- [a-part-of-the-cluster-stopped-the-rest](a-part-of-the-cluster-stopped-the-rest.md): A zone's shutdown, a leftover machine or a broken wire stopped machines that could have gone on.
- [a-pause-outlasted-its-view](a-pause-outlasted-its-view.md): A policy was not asked again after its own swap.
- [a-paused-site-was-stopped-before-it-had-loaded](a-paused-site-was-stopped-before-it-had-loaded.md): A resumed run could lose the write of a site that was paused.
- [a-quick-rolling-restart-stops-all](a-quick-rolling-restart-stops-all.md): A quick rolling restart stops the whole cluster.
- [a-refused-start-emptied-a-restored-folder](a-refused-start-emptied-a-restored-folder.md): A refused start emptied a restored folder.
- [a-replaced-trace-left-its-mark](a-replaced-trace-left-its-mark.md): A sweep measured the drain of a trace that it had replaced.
- [a-restart-beside-other-commands](a-restart-beside-other-commands.md): A restart failed beside a join, a drain or `down --now`.
- [a-restart-excused-any-unanswered-submission](a-restart-excused-any-unanswered-submission.md): A handover left submissions unanswered, and the audit excused any such.
- [a-restart-passed-its-check-and-stopped-the-cluster](a-restart-passed-its-check-and-stopped-the-cluster.md): A restart passed its check and stopped the cluster.
- [a-restart-with-many-requests-froze-the-cluster](a-restart-with-many-requests-froze-the-cluster.md): A restart with thousands of open requests froze the cluster.
- [a-restore-mixed-with-surviving-folders](a-restore-mixed-with-surviving-folders.md): A restore mixed with the folders that had survived.
- [a-restore-needed-more-than-its-backup](a-restore-needed-more-than-its-backup.md): A restore needed more than its backup, or a second folder.
- [a-restore-revived-revoked-tokens](a-restore-revived-revoked-tokens.md): A restore revived revoked tokens.
- [a-restore-was-fitted-to-its-first-start](a-restore-was-fitted-to-its-first-start.md): A restored folder stayed fitted to a start that had failed.
- [a-restored-cluster-could-not-audit](a-restored-cluster-could-not-audit.md): A restored cluster could not finish its audit.
- [a-resume-without-checkpoints-kept-its-traces](a-resume-without-checkpoints-kept-its-traces.md): A resume without checkpoints never dropped a trace.
- [a-rewind-during-a-stop](a-rewind-during-a-stop.md): A rewind during a stop left no last checkpoint.
- [a-rule-was-not-followed](a-rule-was-not-followed.md): A routing rule's dearer routes carried nothing, and other functions were skipped without a word.
- [a-second-resume-mixed-a-machines-settings](a-second-resume-mixed-a-machines-settings.md): A second `--resume` went on with a changed setting that differed between machines.
- [a-second-sweep-hung](a-second-sweep-hung.md): A second sweep of long runs hung.
- [a-send-that-nobody-awaited-was-lost](a-send-that-nobody-awaited-was-lost.md): A message was lost where its sender could not hear of that.
- [a-set-of-names-changed-the-results](a-set-of-names-changed-the-results.md): A set of names changed a rule's results.
- [a-sites-last-words-went-unread](a-sites-last-words-went-unread.md): A program in lockstep was not told `out_of_time`.
- [a-slow-client-raised-the-ledger-alarm](a-slow-client-raised-the-ledger-alarm.md): A slow client raised the alarm for ledgers.
- [a-slow-disk-lowered-the-ceiling](a-slow-disk-lowered-the-ceiling.md): A slow disk at another site lowered `plan`'s ceiling.
- [a-slow-host-starved-by-its-nodes](a-slow-host-starved-by-its-nodes.md): A slow host starved by its own nodes.
- [a-slow-sync-moved-a-tests-copies](a-slow-sync-moved-a-tests-copies.md): A slow sync moved a test's copies.
- [a-spare-did-not-make-up-for-an-old-folder](a-spare-did-not-make-up-for-an-old-folder.md): A spare did not make up for an old folder.
- [a-stall-was-taken-for-a-loss](a-stall-was-taken-for-a-loss.md): A stall of a second or two was taken for the loss of a machine.
- [a-stalled-disk-looked-like-a-cut-wire](a-stalled-disk-looked-like-a-cut-wire.md): A stalled disk looked like a cut wire.
- [a-start-from-a-machine-that-died-earlier](a-start-from-a-machine-that-died-earlier.md): A start from a machine that died earlier.
- [a-step-came-after-its-half-had-gone](a-step-came-after-its-half-had-gone.md): A step of purification came after its half had gone.
- [a-stock-kept-its-memory](a-stock-kept-its-memory.md): A stock kept a memory for ever, and requests expired on an idle network.
- [a-stopped-node-took-anothers-turn-with-it](a-stopped-node-took-anothers-turn-with-it.md): A run could hang at a checkpoint while a node was paused.
- [a-survivor-vouched-for-its-past](a-survivor-vouched-for-its-past.md): A frozen or cut-off host vouched for what it knew before.
- [a-sweep-forgot-the-last-releases-runs](a-sweep-forgot-the-last-releases-runs.md): A sweep forgot the runs of 0.4.0.
- [a-sweep-missed-a-cached-class](a-sweep-missed-a-cached-class.md): A sweep missed an edit that changed which class a cache held.
- [a-sweep-missed-a-cached-table](a-sweep-missed-a-cached-table.md): A sweep missed an edit to a table that was cached at the import.
- [a-switch-starved-two-far-sites](a-switch-starved-two-far-sites.md): A switch gave two far sites nothing.
- [a-takeover-after-starvation-was-slow](a-takeover-after-starvation-was-slow.md): A takeover after a host had been starved was slow.
- [a-takeover-broke-a-policys-database](a-takeover-broke-a-policys-database.md): A takeover crashed in a policy's database, or refilled it from an edited table.
- [a-takeover-ran-another-policy](a-takeover-ran-another-policy.md): A takeover ended the cluster, or changed its policy, if Polars had read the table.
- [a-takeover-read-a-policys-data-again](a-takeover-read-a-policys-data-again.md): A takeover changed the data that a policy had read.
- [a-test-held-the-time-that-its-fault-needed](a-test-held-the-time-that-its-fault-needed.md): A test held the time that its own fault needed.
- [a-test-raced-with-the-audits-tidying](a-test-raced-with-the-audits-tidying.md): A test raced with the audit's tidying.
- [a-verdict-overtook-its-request](a-verdict-overtook-its-request.md): A verdict was told before its request.
- [a-warning-beside-bare-figures](a-warning-beside-bare-figures.md): A page warned of partial figures, and left them bare.
- [a-wipe-during-a-round](a-wipe-during-a-round.md): A wipe during a round gave a false verdict.
- [accept-not-oldest](accept-not-oldest.md): `accept` did not give the oldest request.
- [accept-skipped-a-request-stored-while-marking](accept-skipped-a-request-stored-while-marking.md): `accept` skipped a request that was stored while two sites reconciled.
- [accept-waited-for-an-unused-peer](accept-waited-for-an-unused-peer.md): `accept` waited for a dead site with which no program had dealt.
- [accept-waited-for-any-dead-site](accept-waited-for-any-dead-site.md): After a wipe or a move, `accept` waited for any dead site.
- [an-absence-as-a-setback](an-absence-as-a-setback.md): A machine's absence counted as a setback.
- [an-emptied-note-crashed-its-site](an-emptied-note-crashed-its-site.md): An emptied note crashed its site.
- [an-emptied-trace-crashed-its-node](an-emptied-trace-crashed-its-node.md): An emptied trace crashed its node.
- [an-error-read-as-no-file](an-error-read-as-no-file.md): An error read as "no such file".
- [an-estimate-was-called-a-bound](an-estimate-was-called-a-bound.md): `plan` called an estimate a bound.
- [an-executor-ran-the-old-policy](an-executor-ran-the-old-policy.md): An executor's workers ran the policy that they had loaded earlier.
- [an-heir-took-an-empty-folder-for-traces](an-heir-took-an-empty-folder-for-traces.md): In a drain, a slow heir took an empty folder for a shard's traces.
- [an-heir-waited-behind-a-broken-wire](an-heir-waited-behind-a-broken-wire.md): An heir waited for ever behind a broken wire.
- [an-old-mistake-failed-every-down](an-old-mistake-failed-every-down.md): An old mistake failed every later `down`.
- [an-opened-pair-was-forgotten](an-opened-pair-was-forgotten.md): A pair that had opened got no verdict after a stop or two crashes.
- [an-overtaken-greeting](an-overtaken-greeting.md): A host waited for a greeting that it had already had.
- [an-unreadable-copy-ended-the-heir](an-unreadable-copy-ended-the-heir.md): One unreadable copy ended the heir's host.
- [an-upgrade-could-not-be-given-up](an-upgrade-could-not-be-given-up.md): An upgrade that had not begun could not be given up.
- [an-upgrade-imported-a-rule-again](an-upgrade-imported-a-rule-again.md): An upgrade imported the user's rule again.
- [an-upgrade-under-running-hosts](an-upgrade-under-running-hosts.md): An upgrade under running hosts.
- [answer-that-never-reached-the-program](answer-that-never-reached-the-program.md): An answer was used up at the site, and never reached the program.
- [answers-at-a-sites-limits](answers-at-a-sites-limits.md): Wrong or missing answers at a site's limits.
- [answers-depended-on-earlier-questions](answers-depended-on-earlier-questions.md): The planner's answers depended on earlier questions.
- [answers-overfilled-the-sites-own-buffer](answers-overfilled-the-sites-own-buffer.md): A site overfilled its own buffer, and dropped messages and qubits with the connection.
- [arrivals-dropped](arrivals-dropped.md): Arrivals that found no room were dropped in silence.
- [asking-hosts-outlive-their-launcher](asking-hosts-outlive-their-launcher.md): Hosts that asked for a run's result outlived their launcher.
- [auto-took-a-plan-that-needed-luck](auto-took-a-plan-that-needed-luck.md): `auto` chose `confirmed` pairs that next to never came.
- [back-to-back-faults](back-to-back-faults.md): `run` and `sim` differed where one fault began as another ended.
- [backup-lock-covered-one-log](backup-lock-covered-one-log.md): A backup's lock covered only one of a machine's logs.
- [backup-of-older-hosts](backup-of-older-hosts.md): A backup of hosts that still ran 0.4.0 failed with no cause.
- [bare-except-hangs](bare-except-hangs.md): A policy that swallowed every exception was never stopped.
- [batch-host-wipes-ledgers](batch-host-wipes-ledgers.md): `host` without `--up` deleted a crashed cluster's ledgers.
- [both-copies-lost-in-silence](both-copies-lost-in-silence.md): Sites started from an old or empty mirror without a word.
- [busy-hosts-missed-a-broken-wire](busy-hosts-missed-a-broken-wire.md): A busy cluster never noticed a broken wire.
- [buy-ignored-a-schedule](buy-ignored-a-schedule.md): `buy` ignored the links' schedule.
- [buy-says-no-purchase](buy-says-no-purchase.md): `buy` said that no purchase would do, where two memories did.
- [buy-took-every-memory](buy-took-every-memory.md): `buy` recommended 1,024 memories at every node.
- [buy-understated-the-wait-before](buy-understated-the-wait-before.md): `buy` understated the wait before.
- [buy-was-slow-on-a-pass](buy-was-slow-on-a-pass.md): `buy` was slow on a satellite's pass.
- [c-loop-hangs-sim](c-loop-hangs-sim.md): A policy that looped within C code hung `sim` and sweeps.
- [can-lose-went-by-the-map-alone](can-lose-went-by-the-map-alone.md): `Can lose` named losses that the cluster could not bear.
- [cancel-overtakes-its-submit](cancel-overtakes-its-submit.md): A cancel overtook its own submit.
- [cancelled-bookings-were-dropped-in-one-event](cancelled-bookings-were-dropped-in-one-event.md): Cancelling many large requests stopped the cluster for 50 seconds.
- [cancelled-timers-piled-up](cancelled-timers-piled-up.md): Cancelled timers piled up until the rate collapsed.
- [ceiling-counted-the-worst-jitter](ceiling-counted-the-worst-jitter.md): With jitter, a run passed the ceiling of `plan`.
- [chains-squeezed-a-circuit](chains-squeezed-a-circuit.md): Chains squeezed a circuit on a half-idle ring.
- [check-overtaken-by-up](check-overtaken-by-up.md): A `check` that `up` overtook reported broken promises.
- [check-overwrites-summary](check-overwrites-summary.md): `check` replaced the summary of several machines with an empty one.
- [checkpoint-foreign-classes](checkpoint-foreign-classes.md): A checkpoint could load foreign classes.
- [checkpoints-leak-pages](checkpoints-leak-pages.md): Memory rose in a long run, though no object leaked.
- [circuits-did-not-come-back](circuits-did-not-come-back.md): Circuits did not come back after a slow link had healed.
- [circuits-skipped-tries-unseen](circuits-skipped-tries-unseen.md): No audit saw a circuit skip the tries that should have failed.
- [clashing-ports](clashing-ports.md): Clashing ports and the first release's hosts got unclear errors.
- [client-in-another-cluster](client-in-another-cluster.md): The Python client moved to another cluster.
- [client-of-a-copy](client-of-a-copy.md): A client of a copied folder acted on the original cluster.
- [client-trips-over-a-deleted-folder](client-trips-over-a-deleted-folder.md): A client failed for good if its folder was deleted just as it looked there.
- [clocks-far-apart-give-no-pair](clocks-far-apart-give-no-pair.md): With clocks far apart, an accepted request got no pair.
- [closed-connection-behind-a-backlog](closed-connection-behind-a-backlog.md): A closed connection's submit took effect after a later cancel.
- [cluster-runs-other-code](cluster-runs-other-code.md): `run_cluster` ran another policy than `simulate`.
- [commands-on-a-copy](commands-on-a-copy.md): Commands given to a copy of a folder hit the live original.
- [commands-with-hashes-of-chance](commands-with-hashes-of-chance.md): Three ways to start kept hashes of chance.
- [comments-totals-and-matrices](comments-totals-and-matrices.md): Comments, totals and matrices were read as fibres.
- [confirmed-pairs-come-more-slowly](confirmed-pairs-come-more-slowly.md): Longer-lived memories can give a lower rate.
- [copies-of-a-running-cluster-called-broken](copies-of-a-running-cluster-called-broken.md): `check` called promises broken in a copy of a running cluster.
- [copy-kills-the-host](copy-kills-the-host.md): A file that was put back under a running site could kill the host.
- [council-stale-words](council-stale-words.md): The council acted on words that were no longer true.
- [counters-missed-or-repeated-what-a-crash-hid](counters-missed-or-repeated-what-a-crash-hid.md): Counters missed or repeated what a crash had hidden.
- [counts-that-stayed-behind](counts-that-stayed-behind.md): Counts that stayed behind.
- [crafted-checkpoint-wrote-files](crafted-checkpoint-wrote-files.md): A crafted checkpoint could create files outside its folder.
- [crash-counted-one-disks-entries](crash-counted-one-disks-entries.md): After a crash, `check` counted what was on one disk only.
- [crashed-traces-had-no-sums](crashed-traces-had-no-sums.md): Damage to a crashed cluster's traces was taken for a broken promise.
- [crowds-at-a-sites-door](crowds-at-a-sites-door.md): Crowds of clients pinged without end, were turned away falsely, or passed their limit.
- [ctrl-c-drops-an-event](ctrl-c-drops-an-event.md): Ctrl-C in a blocking call dropped an event.
- [ctrl-c-lost-in-a-native-policy](ctrl-c-lost-in-a-native-policy.md): `sim` could miss Ctrl-C if the policy used a native library.
- [ctrl-c-wrote-a-trace-twice](ctrl-c-wrote-a-trace-twice.md): Ctrl-C wrote a piece of a trace twice.
- [cut-off-site-answers](cut-off-site-answers.md): A cut-off site answered after its heir.
- [damage-called-a-violation](damage-called-a-violation.md): A damaged trace, an emptied disk or a lost fault log gave violations.
- [damaged-ledger-file](damaged-ledger-file.md): A damaged ledger file crashed its site for good.
- [damaged-manifest](damaged-manifest.md): A damaged manifest was believed.
- [damaged-note](damaged-note.md): A damaged note made a host put aside a sound ledger file.
- [dead-connection](dead-connection.md): The Python client never dialled a silent address again.
- [dead-disk-freezes-all](dead-disk-freezes-all.md): One machine's dead disk stopped every machine.
- [deadline-left-no-late-round](deadline-left-no-late-round.md): A deadline was called ample though it left no time for a late round.
- [deadline-moved-by-reconciling](deadline-moved-by-reconciling.md): A request that waited for its ledger got a later deadline.
- [deadline-refused-though-met](deadline-refused-though-met.md): Deadlines that could be met were refused for good.
- [deadlines-and-plans](deadlines-and-plans.md): Deadlines were refused that could be met, and accepted that could not.
- [deadlines-refused-that-were-often-met](deadlines-refused-that-were-often-met.md): Deadlines were refused for good that many requests would have met.
- [deleted-addresses](deleted-addresses.md): Deleting `gateways/` left the sites unreachable.
- [deleted-sqlite-log](deleted-sqlite-log.md): A deleted `-wal` stopped every site of its machine.
- [deleted-trace-stopped-checkpoints](deleted-trace-stopped-checkpoints.md): A deleted trace stopped the checkpoints in silence.
- [deleted-trace-was-a-broken-promise](deleted-trace-was-a-broken-promise.md): A trace that was deleted while its node ran gave false verdicts.
- [deleted-wal-unnoticed](deleted-wal-unnoticed.md): A deleted `-wal` could go unnoticed while its site ran.
- [direction-of-every-link](direction-of-every-link.md): `link.*.*.delay_ab_ms` slowed other directions for a run folder.
- [disks-on-another-file-system](disks-on-another-file-system.md): With `disks/` on another file system, one lost file ended the cluster.
- [down-drains-a-long-fault](down-drains-a-long-fault.md): `down` simulated a whole day to see a fault end.
- [down-during-a-takeover](down-during-a-takeover.md): `down` was lost during a takeover, or ended one survivor.
- [down-on-an-older-cluster](down-on-an-older-cluster.md): `down` gave a traceback for a cluster that 0.1.0 had started.
- [down-returned-before-its-hosts-had-ended](down-returned-before-its-hosts-had-ended.md): `down` returned before its hosts had ended.
- [down-took-an-election-for-a-lost-majority](down-took-an-election-for-a-lost-majority.md): `down` took a moment without a majority for its loss.
- [down-under-load](down-under-load.md): `down` under a client's load left a request half accepted.
- [down-waits-for-what-is-gone](down-waits-for-what-is-gone.md): `down` waited for hours for a dead machine, and for ever for a mirror.
- [drain-waited-out-a-long-hold](drain-waited-out-a-long-hold.md): `down` stood still for an unused pair with a long hold.
- [drawn-demand-refused](drawn-demand-refused.md): An imported network's own demand was partly refused.
- [draws-and-losses-too-narrow](draws-and-losses-too-narrow.md): Three numbers had too few bits.
- [dropped-fibre-lent-values](dropped-fibre-lent-values.md): A dropped parallel fibre lent its values to the kept one.
- [dropped-traces-read-as-silence](dropped-traces-read-as-silence.md): `explain` took dropped records for things that a node never did.
- [each-new-delay-cost-a-search](each-new-delay-cost-a-search.md): Each new delay cost a search for every scheme.
- [earlier-shards-filled-the-disk](earlier-shards-filled-the-disk.md): Earlier shards' folders filled the disk.
- [early-host-rewrites-its-notes](early-host-rewrites-its-notes.md): A host that was not let in had replaced its folder's key.
- [edge-of-purification](edge-of-purification.md): The edge of what purification reaches moved the wrong way.
- [edit-to-imported-module](edit-to-imported-module.md): An edit to a module that a policy imports went unnoticed.
- [empty-folders-revived-old-seats](empty-folders-revived-old-seats.md): Empty folders revived a council of long ago.
- [empty-host-bridges-two-histories](empty-host-bridges-two-histories.md): An empty host adopted a history that had been given up.
- [estimate-beat-the-emitters](estimate-beat-the-emitters.md): `plan` estimated more pairs than the emitters allow.
- [estimates-with-few-emitters](estimates-with-few-emitters.md): `plan` promised pairs where none came, or far too many.
- [explain-refused-void-pairs](explain-refused-void-pairs.md): `explain` refused void pairs of an intact run.
- [explorer-timed-the-collector](explorer-timed-the-collector.md): The explorer called two finite cases endless.
- [explorers-false-alarms](explorers-false-alarms.md): The explorer raised false alarms, and let the planner excuse itself.
- [extra-tries-beside-a-stock](extra-tries-beside-a-stock.md): A chain's extra tries took the memories that its other link had booked.
- [failed-tries-escaped-the-emitters-check](failed-tries-escaped-the-emitters-check.md): Failed tries escaped the check of emitters, and a setback could go unlisted.
- [far-site-did-not-know-an-accepted-request](far-site-did-not-know-an-accepted-request.md): The far site called an accepted request unknown.
- [fault-at-time-zero](fault-at-time-zero.md): A fault at time 0 gave `run` a false violation.
- [fault-table-depends-on-rounds](fault-table-depends-on-rounds.md): The faults' table depended on dropped traces.
- [faults-within-a-pause](faults-within-a-pause.md): Faults that began or ended during a pause took hold late under `run`.
- [fidelity-of-one-opening](fidelity-of-one-opening.md): A delivered pair's fidelity was too high at one end.
- [file-copied-over-a-running-site](file-copied-over-a-running-site.md): A longer file of another copy, copied over a running site's, was not noticed.
- [file-of-another-run](file-of-another-run.md): A file of another run was believed if no peer contradicted it.
- [finished-run-passed-with-a-damaged-trace](finished-run-passed-with-a-damaged-trace.md): `--resume` of a finished run passed with a trace that was damaged in its middle.
- [first-host-turns-sound-ones-away](first-host-turns-sound-ones-away.md): A wrong first host made the sound ones exit.
- [first-hosts-log-lost](first-hosts-log-lost.md): The first hosts' log was lost under `run --hosts`.
- [first-machines-began-a-new-run](first-machines-began-a-new-run.md): Two replaced machines began a new run beside their cluster.
- [first-machines-forgot-those-that-joined](first-machines-forgot-those-that-joined.md): The first machines forgot those that had joined.
- [first-release-live-faults](first-release-live-faults.md): A folder of 0.1.0 with a live fault could not be brought up.
- [first-urgent-request](first-urgent-request.md): The first urgent request after a calm expired beside large ones.
- [five-ways-for-a-council-to-stop](five-ways-for-a-council-to-stop.md): Five ways for a cluster to stop while most of its machines are sound.
- [folder-name-not-utf8](folder-name-not-utf8.md): A folder's name that was not UTF-8 gave tracebacks.
- [follow-on-a-new-connection](follow-on-a-new-connection.md): `follow` yielded nothing on a new connection.
- [foreign-mirror-wins](foreign-mirror-wins.md): A mirror file of another history overwrote a sound machine's ledgers.
- [forgotten-cancel](forgotten-cancel.md): A restarted sequencer forgot a cancel.
- [forgotten-cluster](forgotten-cluster.md): A forgotten cluster wrote into a new folder of the same name.
- [forgotten-takeovers-lost-ledgers](forgotten-takeovers-lost-ledgers.md): A deleted `takeovers.json` lost confirmed requests.
- [formula-in-a-csv](formula-in-a-csv.md): A folder's name reached a CSV file as a formula.
- [forwarded-lockstep-senders-ran-out-of-time](forwarded-lockstep-senders-ran-out-of-time.md): Forwarded senders in lockstep ran out of time.
- [four-figures-that-looked-whole](four-figures-that-looked-whole.md): Four figures on the pages looked whole, or their own.
- [frames-from-threads](frames-from-threads.md): Threads that passed the same data frame read each other's half-written copy.
- [frequent-faults-prevent-checkpoints](frequent-faults-prevent-checkpoints.md): Frequent faults kept `run` from saving any checkpoint.
- [frozen-site](frozen-site.md): The Python client never left a frozen site.
- [full-disk-sigbus-and-silence](full-disk-sigbus-and-silence.md): On a full disk, sites died of SIGBUS and one request got no answer.
- [full-pipe-hangs-the-host](full-pipe-hangs-the-host.md): A node's full pipe hung its host for good.
- [full-spare-inherits](full-spare-inherits.md): A spare with a full disk inherited nodes that it could not start.
- [gaps-give-absurd-figures](gaps-give-absurd-figures.md): Gaps in both sites' traces gave a mean wait of 1e13 ms, and no pairs.
- [generated-network-leased-unasked](generated-network-leased-unasked.md): `generate continental` gave up the first promise unasked.
- [generated-sweep-mixes-files](generated-sweep-mixes-files.md): A sweep of generated networks mixed two versions of a file.
- [given-up-backup-wins](given-up-backup-wins.md): One folder from a given-up backup overwrote the sound machines' ledgers.
- [going-back-to-0.6.0-ruined-the-audit](going-back-to-0.6.0-ruined-the-audit.md): A restart back onto 0.6.0 ruined the audit.
- [greedy-refused-for-a-timetable](greedy-refused-for-a-timetable.md): Under `greedy`, a refusal spoke of a timetable that would never run.
- [heal-in-the-drain](heal-in-the-drain.md): A heal in the drain, or a failing disk during a wipe, changed a run's result.
- [heals-after-going-back](heals-after-going-back.md): Heals went wrong after going back to a checkpoint.
- [heavy-clients-idle-a-relay](heavy-clients-idle-a-relay.md): A few heavy clients left a relay idle.
- [heavy-request-comes-second](heavy-request-comes-second.md): A heavy request that came second got no more than a light one.
- [heir-starts-empty](heir-starts-empty.md): An heir started with empty ledgers.
- [heir-without-placement](heir-without-placement.md): An heir whose `placement.json` was deleted could never join.
- [held-to-a-retired-machines-values](held-to-a-retired-machines-values.md): `--resume` on fewer machines refused an unedited policy.
- [history-lost-for-a-fresh-cursor](history-lost-for-a-fresh-cursor.md): A site refused a cursor that the other had just given out.
- [history-pace](history-pace.md): History was sent too fast or too slowly.
- [history-used-up-the-budget](history-used-up-the-budget.md): A long history used up a lockstep program's budget.
- [hole-blinds-live-audit](hole-blinds-live-audit.md): A hole in a trace stopped the live audit from reading on.
- [host-up-ignored-its-folders-scenario](host-up-ignored-its-folders-scenario.md): `host --up` refused a used folder, and then its own advice.
- [hung-disk-goes-unnoticed](hung-disk-goes-unnoticed.md): A hung disk still froze every machine in two cases.
- [hung-disk-outside-the-loop](hung-disk-outside-the-loop.md): A disk that hung during `down`, or under a spare, held up the others for good.
- [hung-disk-stops-every-machine](hung-disk-stops-every-machine.md): One machine's hung disk stopped the whole cluster.
- [hurry-jumps-the-clock](hurry-jumps-the-clock.md): A machine that hurried could jump to the scenario's next far event.
- [hurrying-to-never](hurrying-to-never.md): A run on several machines ignored `--speed`.
- [idle-relay-looked-busy](idle-relay-looked-busy.md): `status` showed an idle relay's memories in use.
- [ids-and-units-of-imports](ids-and-units-of-imports.md): `from_id` matched a point's name, and `(meter)` was read as kilometres.
- [import-past-the-limit](import-past-the-limit.md): `import` built a network far past its limit before it refused it.
- [importer-read-one-version](importer-read-one-version.md): The importer of SeQUeNCe's files knew one version and one file.
- [interrupted-run-cluster](interrupted-run-cluster.md): An interrupted `run_cluster` left its cluster running.
- [io-error-ends-survivor](io-error-ends-survivor.md): Two seconds of I/O errors ended a survivor of a takeover.
- [io-errors](io-errors.md): A passing I/O error ended the cluster, or went unsaid.
- [jobs-for-a-quiet-day](jobs-for-a-quiet-day.md): `sim` took several jobs for a quiet day.
- [joined-machines-kept-old-options](joined-machines-kept-old-options.md): Machines that had joined kept old options, and blocked the start.
- [joint-restart](joint-restart.md): Under `sim`, a site that restarted together with its relay lost its first messages.
- [key-was-lost-to-a-noisy-route](key-was-lost-to-a-noisy-route.md): Planning for key took a noisy route, and too short a cut-off.
- [kill-keeps-write](kill-keeps-write.md): A kill lost the write under way under `sim`, and kept it under `run`.
- [kill-with-when-ends-early](kill-with-when-ends-early.md): A kill with `when` sometimes lasted one microsecond.
- [large-requests-crowd-a-relay](large-requests-crowd-a-relay.md): Large requests take far more than their share of a relay from single pairs.
- [large-sweep-mixes-edits](large-sweep-mixes-edits.md): A large sweep mixed two versions of its scenario.
- [late-answer-to-submit-costs-pairs](late-answer-to-submit-costs-pairs.md): A program lost its first pairs while it waited for the answer to `submit`.
- [late-machine-of-a-live-backup](late-machine-of-a-live-backup.md): A late machine of a live backup was refused as another history.
- [late-policy-mistakes](late-policy-mistakes.md): Two late mistakes of a policy ended a run without a summary.
- [late-reads-of-a-policy](late-reads-of-a-policy.md): A sweep or a resumed run missed an edit to what a policy reads when it is called.
- [late-rounds-were-all-or-none](late-rounds-were-all-or-none.md): A longer deadline lost half of the requests.
- [launcher-writes-too-soon](launcher-writes-too-soon.md): A launcher that was refused had already overwritten the key.
- [launchers-folder-refused](launchers-folder-refused.md): A launcher's own folder was refused as a copy.
- [lease-over-too-early](lease-over-too-early.md): One end heard that a lease was over, and the other then used the pair.
- [leased-pairs-came-unasked](leased-pairs-came-unasked.md): Leased pairs came unasked, and the verdict hid what they cost.
- [leased-though-confirmed-had-time](leased-though-confirmed-had-time.md): `auto` gave `leased` pairs though `confirmed` ones had ample time.
- [left-connection-still-acted](left-connection-still-acted.md): A connection that its client had left still acted.
- [length-in-degrees](length-in-degrees.md): Paris and Madrid were 9.8 km apart.
- [light-bulk-exceeds-its-share](light-bulk-exceeds-its-share.md): Large requests of low priority got up to 3.6 times their share.
- [light-circuit](light-circuit.md): A light circuit got less than its share of a relay.
- [live-copy-recipe-locked-nothing](live-copy-recipe-locked-nothing.md): The recipe for a live copy locked nothing in a launcher's folder.
- [live-fault-lost-on-other-machines](live-fault-lost-on-other-machines.md): A live fault was left out when a run was resumed on other machines.
- [live-faults-missing-from-pages](live-faults-missing-from-pages.md): A comparison missed live faults, and the command to repeat a run left them out.
- [live-ledger-read-as-immutable](live-ledger-read-as-immutable.md): A live ledger was opened as immutable.
- [live-loss-overwrites-mirror](live-loss-overwrites-mirror.md): A running host overwrote its mirror with empty files.
- [lockstep-programs-raced](lockstep-programs-raced.md): Two lockstep programs at one site got other bits on every run.
- [long-chains-lost-their-rate](long-chains-lost-their-rate.md): Long chains stayed on timetables, and lost swap-asap.
- [long-memories-made-the-audit-grow](long-memories-made-the-audit-grow.md): Long-lived memories made the audit grow.
- [long-mirror-never-attached](long-mirror-never-attached.md): A mirror that was slow to go through its file never counted.
- [long-mirror-never-fetched](long-mirror-never-fetched.md): A long mirror was never fetched.
- [long-names-share-an-address](long-names-share-an-address.md): Two sites with long names shared an address file.
- [long-pause-drops-messages](long-pause-drops-messages.md): A long pause dropped messages under `run`.
- [long-run-on-more-machines](long-run-on-more-machines.md): A run that had dropped traces could not move to several machines.
- [longer-trace-passed-for-whole](longer-trace-passed-for-whole.md): An older but longer trace passed for whole.
- [looking-for-names-broke-containers](looking-for-names-broke-containers.md): A policy could no longer make a sparse array.
- [loss-during-start-erases-mirror](loss-during-start-erases-mirror.md): Files that were lost while a host started were never restored.
- [lost-confirm-not-drawn](lost-confirm-not-drawn.md): A circuit's diagram left out the confirm that was lost.
- [lost-connection-changes-results](lost-connection-changes-results.md): One TCP reset changed a run's results.
- [lost-disks-hid-later-violations](lost-disks-hid-later-violations.md): In a crashed run, the loss of both disks hid every later violation.
- [lost-file-fails-every-site](lost-file-fails-every-site.md): One lost file made every site refuse, and a slow copy still killed the host.
- [lost-files-of-rounds](lost-files-of-rounds.md): Lost files of the live audit gave false violations, or a pass.
- [lost-ledger-changes-figures](lost-ledger-changes-figures.md): Pairs vanished from the figures once both disks of their ledger were lost.
- [lost-shard-taken-to-have-gone-on](lost-shard-taken-to-have-gone-on.md): A cut-off machine's whole traces were called cut short.
- [lost-takeovers-file](lost-takeovers-file.md): A deleted `takeovers.json` made the audit report broken promises.
- [lost-traces-erase-the-mirror](lost-traces-erase-the-mirror.md): A host that lost its traces too still overwrote its mirror.
- [lost-write-could-pass](lost-write-could-pass.md): A write that swapchain itself had lost could have passed the audit.
- [machines-that-changed-ranks-started-empty](machines-that-changed-ranks-started-empty.md): Machines that changed ranks started empty.
- [mapped-write-died-on-a-full-disk](mapped-write-died-on-a-full-disk.md): Nodes died of SIGBUS on a full disk that reserves no room.
- [margin-of-shortened-runs](margin-of-shortened-runs.md): `buy` took its margin from shortened runs.
- [mending-stops-time](mending-stops-time.md): Mending many older files stopped a machine's time for half a minute.
- [mirror-with-a-hole](mirror-with-a-hole.md): A mirror that lacked writes in its middle passed for whole.
- [more-memories-refuse-purification](more-memories-refuse-purification.md): More memories, or a later fade, made a purified route a refusal.
- [more-stale-sweeps](more-stale-sweeps.md): Sweeps still missed some edits, and a large table was hashed within a call.
- [mute-voter-blocks-a-takeover](mute-voter-blocks-a-takeover.md): One machine that could not vote blocked a takeover among five.
- [names-became-emoji](names-became-emoji.md): `plan` put emoji in names, and cut off numbers.
- [netqasm-a-misread-bit-became-the-state](netqasm-a-misread-bit-became-the-state.md): A misread bit became the qubit's state.
- [netqasm-a-node-of-one-qubit](netqasm-a-node-of-one-qubit.md): A NetQASM node of one qubit crashed on its first pair.
- [netqasm-a-second-connection](netqasm-a-second-connection.md): A NetQASM party's second connection crashed.
- [netqasm-a-table-lost-rows](netqasm-a-table-lost-rows.md): A table that a NetQASM party returned lost rows.
- [netqasm-could-not-ask-for-leased-pairs](netqasm-could-not-ask-for-leased-pairs.md): NetQASM could not ask for `leased` pairs.
- [netqasm-ends-told-different-durations](netqasm-ends-told-different-durations.md): The two ends of a NetQASM pair were told different durations.
- [netqasm-gates-of-another-flavour](netqasm-gates-of-another-flavour.md): Gates for colour centres ran as other gates.
- [netqasm-many-early-pairs](netqasm-many-early-pairs.md): A thousand early pairs overflowed the stack.
- [netqasm-measured-pairs-were-stored](netqasm-measured-pairs-were-stored.md): `create_measure` stored its halves.
- [netqasm-outcomes-became-zeros](netqasm-outcomes-became-zeros.md): Outcomes in a NetQASM message arrived as 0.
- [netqasm-pairs-in-a-loop](netqasm-pairs-in-a-loop.md): A loop did not wait for its pairs, and a correction hit the wrong qubit.
- [netqasm-results-were-lost-after-long-work](netqasm-results-were-lost-after-long-work.md): Long work at the end lost a NetQASM application's results.
- [netqasm-results-were-lost-in-printing](netqasm-results-were-lost-in-printing.md): A NetQASM array was printed as its address.
- [netqasm-what-was-ignored](netqasm-what-was-ignored.md): Roles, joint states and bases were ignored, and runs did not repeat.
- [new-address-in-a-run](new-address-in-a-run.md): A replacement with a new address never joined a `run`.
- [new-folder-kept-a-wrong-scenario](new-folder-kept-a-wrong-scenario.md): A host that was turned away for its scenario then refused the right one.
- [new-run-gives-old-results](new-run-gives-old-results.md): A new run printed an earlier run's figures.
- [no-checkpoint-after-a-resume](no-checkpoint-after-a-resume.md): Now and then a resumed `run` never saved another checkpoint.
- [no-faults-on-an-old-clock](no-faults-on-an-old-clock.md): `fault` was refused on an old clock.
- [no-verdict-after-two-crashes](no-verdict-after-two-crashes.md): A pair that had opened at its follower alone got no verdict.
- [no-warning-of-a-restore-on-several-machines](no-warning-of-a-restore-on-several-machines.md): No warning of a restore onto several machines.
- [nodes-kept-every-burst](nodes-kept-every-burst.md): Nodes kept the memory of every burst.
- [nodes-that-never-booted-left-gaps](nodes-that-never-booted-left-gaps.md): Nodes that had never booted left gaps in the audit.
- [notebook-ran-old-helper](notebook-ran-old-helper.md): A notebook ran the old version of an edited helper.
- [nothing-checked-the-order-of-telling](nothing-checked-the-order-of-telling.md): No check could see a verdict that came before its request.
- [nothing-warned-of-the-clocks-end](nothing-warned-of-the-clocks-end.md): Nothing warned of the clock's end, and the audit's count of restarts wrapped.
- [notice-lost-with-its-connection](notice-lost-with-its-connection.md): A reader lost its `message_lost` with its connection.
- [numbered-ends-parted](numbered-ends-parted.md): A list's ends `2` and `2.0` became two places.
- [numpy-integers-in-actions](numpy-integers-in-actions.md): A policy could not give NumPy's integers.
- [numpy-will-narrow-appended-numbers](numpy-will-narrow-appended-numbers.md): NumPy 2.6 warned in every audit.
- [old-clusters](old-clusters.md): A very old cluster killed its sites.
- [old-clusters-share-an-identity](old-clusters-share-an-identity.md): Two clusters of an earlier release shared an identity.
- [old-code-logged-as-new](old-code-logged-as-new.md): A sweep logged the old code's results under the edited file.
- [old-figures-on-the-live-page](old-figures-on-the-live-page.md): The live page showed old figures as live, and no request that still waited.
- [old-folder-on-resume](old-folder-on-resume.md): A machine with an old folder was thrown out of a resumed run.
- [old-segments-choke-a-circuit](old-segments-choke-a-circuit.md): `plan` expected 1.4 pairs a second, and a run gave 12.
- [old-tunnel-blocks-the-new](old-tunnel-blocks-the-new.md): `up` just after `down --now` could leave no tunnel.
- [old-tunnel-vouches](old-tunnel-vouches.md): A crashed launcher's folder, or a snapshot of a dead host's, commanded another cluster.
- [older-trace-in-a-crashed-folder](older-trace-in-a-crashed-folder.md): A backup's trace in a crashed cluster's folder passed for whole.
- [older-traces-with-their-ends](older-traces-with-their-ends.md): `check` took older traces for whole if `reached` came back with them.
- [one-comma-multiplied](one-comma-multiplied.md): One decimal comma made 1.125 run as 1,125.
- [one-command-wipes-twice](one-command-wipes-twice.md): One `fault wipe` wiped a site twice.
- [one-emitter-gave-half](one-emitter-gave-half.md): With exact clocks, one emitter gave half its rate.
- [one-flipped-bit-stopped-every-start](one-flipped-bit-stopped-every-start.md): One flipped bit stopped every start, or every backup.
- [one-hanging-disk-stopped-all](one-hanging-disk-stopped-all.md): One hanging disk stopped a `run` for ever, and a live cluster if a machine joined just then.
- [one-machines-udp](one-machines-udp.md): The loss of one machine's UDP ended a `run` on every machine.
- [one-old-copy-passed-for-the-last](one-old-copy-passed-for-the-last.md): One old copy passed for the last.
- [one-override-replaces-another](one-override-replaces-another.md): One `--set` or `--vary` replaced another without a word.
- [one-restart-two-notices](one-restart-two-notices.md): One restart refused `receive` twice.
- [one-team-held-up-all-others](one-team-held-up-all-others.md): One team held up all others, outside its budget.
- [only-512-open-pairs-got-a-verdict](only-512-open-pairs-got-a-verdict.md): After a crash, only 512 open pairs got a verdict by name.
- [open-after-the-last-fixes](open-after-the-last-fixes.md): What the last fixes of the planner and the audit got wrong.
- [open-pair-forgotten](open-pair-forgotten.md): A site forgot a pair that was still open.
- [open-requests-left-out-of-waits](open-requests-left-out-of-waits.md): Requests that were open at the end were left out of the waits.
- [ordinary-lists-misread](ordinary-lists-misread.md): The fixes for misread files misread some ordinary ones.
- [outages-that-took-hours](outages-that-took-hours.md): An outage of simulated days took wall hours.
- [overtaken-for-good](overtaken-for-good.md): A forwarded connection was closed once others had used 4,096 keys.
- [own-prices-halve-the-rate](own-prices-halve-the-rate.md): A timetable gave less than half of its estimate.
- [pages-left-a-route-unmarked-and-a-small-figure-out](pages-left-a-route-unmarked-and-a-small-figure-out.md): A page left a route unmarked, and rounded a small figure to nothing.
- [pair-the-other-end-never-received](pair-the-other-end-never-received.md): An application used a pair that the other end never received.
- [pairs-on-one-disk-counted](pairs-on-one-disk-counted.md): Two tables counted pairs that were on one disk only.
- [parameter-became-text](parameter-became-text.md): A parameter of `None` or `False` arrived as text.
- [partial-cuts](partial-cuts.md): A broken wire froze the cluster, or blocked a takeover.
- [parts-drift-apart](parts-drift-apart.md): Machines with unconnected parts of a network drifted apart in time.
- [peek-state-left-out-far-decay](peek-state-left-out-far-decay.md): `peek_state` left out the decay of qubits at other sites.
- [percent-in-a-heading](percent-in-a-heading.md): A percent sign in a table's heading was thrown away.
- [pipelined-receives](pipelined-receives.md): Receives that were sent together all got the same message.
- [places-that-share-a-name](places-that-share-a-name.md): `import` fused places that share a name.
- [plain-text-in-a-compressed-log](plain-text-in-a-compressed-log.md): After a takeover, a policy's compressed log got plain text.
- [plan-multiplied-a-small-network](plan-multiplied-a-small-network.md): `plan` multiplied the ceiling of a small network.
- [plan-took-another-case](plan-took-another-case.md): `plan` took site `a` for site `A`.
- [plan-without-delays](plan-without-delays.md): `plan` crashed on the published examples.
- [planner-circles](planner-circles.md): The planner never ended on one network in 57,000.
- [plans-fill-memory](plans-fill-memory.md): A site grew with every new term that a client asked for.
- [plans-share-was-no-bound](plans-share-was-no-bound.md): A run served far more than `plan`'s "at most".
- [plural-read-as-seconds](plural-read-as-seconds.md): A column `Delays` was read in seconds.
- [polars-in-a-node-hangs](polars-in-a-node-hangs.md): A Polars query in a policy's call hung `run` and `up`.
- [polling-stalls-the-cluster](polling-stalls-the-cluster.md): A program that polled `ask` stalled the cluster.
- [power-cut-after-a-restore](power-cut-after-a-restore.md): A power cut after a restore emptied the ledgers.
- [power-cut-at-the-end](power-cut-at-the-end.md): A run counted as finished before its files were safe.
- [power-cut-loses-fault-log](power-cut-loses-fault-log.md): A power cut erased the log of faults.
- [pressed-crowd-held-the-far-site](pressed-crowd-held-the-far-site.md): A crowd with short deadlines left its route half idle.
- [printing-policy](printing-policy.md): A policy that printed failed under `up`.
- [purchase-misses-on-other-seeds](purchase-misses-on-other-seeds.md): A purchase missed its wait on other seeds.
- [purified-deadline-never-met](purified-deadline-never-met.md): A circuit accepted deadlines that it could not meet.
- [purified-request-lost-its-routes-in-a-pass](purified-request-lost-its-routes-in-a-pass.md): A purified request lost its routes when a scheduled link changed.
- [purified-route-gives-no-pair](purified-route-gives-no-pair.md): A route that was planned with purification gave no pair.
- [purifying-circuits-halved-a-relay](purifying-circuits-halved-a-relay.md): Two circuits that purify halved a relay, and neither gave a pair.
- [python-3-14-imported-tls-in-every-site](python-3-14-imported-tls-in-every-site.md): Under Python 3.14, every site imported HTTP and TLS.
- [qubits-closed-while-their-program-waited](qubits-closed-while-their-program-waited.md): Qubits are lost while their program follows another request, and keeping them past their lease was unsafe.
- [quick-link-beside-a-slow-one](quick-link-beside-a-slow-one.md): A link with no delay tried every microsecond beside links of 20 ms.
- [read-error-taken-for-damage](read-error-taken-for-damage.md): A few failed reads emptied both copies of a ledger.
- [read-message-came-again](read-message-came-again.md): A message that had been read came again after a restart.
- [real-loss-called-a-broken-promise](real-loss-called-a-broken-promise.md): The audit took lost files for broken promises, and a loss of both disks was not said.
- [real-stop-leaves-requests-open](real-stop-leaves-requests-open.md): Requests that a real stop or crash left open did not fail the run.
- [really-lost-disk](really-lost-disk.md): A file that was really lost or older was misread.
- [receiver-loses-bits](receiver-loses-bits.md): `receiver.mjs` printed pairs without their bits.
- [receiver-of-a-copy](receiver-of-a-copy.md): The JavaScript example, given a copy of a live folder, used the original's pairs.
- [redials-filled-the-site](redials-filled-the-site.md): A site with room refused a client as `too_many_clients`.
- [refusal-needed-a-relays-trace](refusal-needed-a-relays-trace.md): A refusal turned into an open request when a relay's trace was lost.
- [refusal-of-another-command](refusal-of-another-command.md): `ask` got another command's refusal.
- [refusal-stalls-a-cluster](refusal-stalls-a-cluster.md): A refusal for fidelity stalled a live cluster.
- [refusal-without-proof](refusal-without-proof.md): Clients believed a refusal without the proof.
- [refused-gates-were-half-applied](refused-gates-were-half-applied.md): A refused list of gates was half applied, and its later qubits lost their decay.
- [refused-host-changes-its-folder](refused-host-changes-its-folder.md): A host that was turned away had already changed its folder.
- [refused-then-accepted](refused-then-accepted.md): A refused key was accepted later.
- [refused-though-a-route-fits](refused-though-a-route-fits.md): A request was refused although a route fitted.
- [rejoined-machine-came-back-drained](rejoined-machine-came-back-drained.md): A machine that had joined again came back as its drained self.
- [replacement-new-address](replacement-new-address.md): A replacement machine with a new address never joined.
- [requests-in-step](requests-in-step.md): Two requests kept each other out until both expired.
- [restart-ended-before-the-copies-were-back](restart-ended-before-the-copies-were-back.md): `restart` ended before the ledgers had their copies back.
- [restart-lost-messages-in-silence](restart-lost-messages-in-silence.md): A restart lost a message, and no reader was told.
- [restart-reads-the-history](restart-reads-the-history.md): Each restart of a site stopped the cluster while it checked its history.
- [restarted-holder](restarted-holder.md): A lost machine is not taken over if the holder of its mirror has restarted.
- [restarted-host-waits-for-minutes](restarted-host-waits-for-minutes.md): A restarted host answered nothing for minutes.
- [restore-asks-needless-mirrors](restore-asks-needless-mirrors.md): A restore depended on every mirror server.
- [restored-file-gave-a-false-gap](restored-file-gave-a-false-gap.md): A ledger file that came back from its mirror gave whole traces a gap.
- [resume-by-hand-after-an-upgrade](resume-by-hand-after-an-upgrade.md): After an upgrade, `host --resume` refused a machine that had missed the end.
- [resume-deletes-other-ranks](resume-deletes-other-ranks.md): Resuming a finished run on fewer machines deleted results.
- [resume-missed-a-text-with-a-dot](resume-missed-a-text-with-a-dot.md): `--resume` missed a changed text such as "model.v2", or another folder of tables.
- [resume-missed-a-variable](resume-missed-a-variable.md): `--resume` missed a changed environment variable that a policy read in a call.
- [resume-missed-what-a-library-read](resume-missed-what-a-library-read.md): `--resume` missed an edit to a file that a library had read.
- [resume-misses-a-chosen-function](resume-misses-a-chosen-function.md): `--resume` missed that the environment had chosen another function.
- [resume-mixed-tables-in-a-copied-project](resume-mixed-tables-in-a-copied-project.md): `--resume` went on with another table in a copied project, or with a new variable.
- [resume-mixed-two-tables](resume-mixed-two-tables.md): `--resume` mixed two versions of a policy's table, or refused one that had not changed.
- [resume-of-a-copied-project](resume-of-a-copied-project.md): `--resume` in a copy of a project missed an edit to the copy's table.
- [resume-passes-without-files](resume-passes-without-files.md): `--resume` of a finished run passed without its files.
- [resume-refused-a-copy-a-log-and-a-stamp](resume-refused-a-copy-a-log-and-a-stamp.md): `--resume` refused an unedited copy, a log's name and a time stamp.
- [resume-refuses-an-unedited-policy](resume-refuses-an-unedited-policy.md): `--resume` refused, at random, a policy that nobody had edited.
- [resume-without-keepers](resume-without-keepers.md): `--resume` wiped a run that had no keepers.
- [returned-traces-unused](returned-traces-unused.md): The audit did not use the traces of a machine that was back after a takeover.
- [returned-traces-unused-after-rounds](returned-traces-unused-after-rounds.md): A returned machine's traces stayed unchecked once the live audit had held a round.
- [roll-call-collapsed](roll-call-collapsed.md): Busy hosts never found each other.
- [rolling-restart-stops-all](rolling-restart-stops-all.md): A quick rolling restart stopped the whole cluster.
- [round-ignores-a-returned-machine](round-ignores-a-returned-machine.md): A round of the live audit ignored the traces of a machine that was back.
- [rounds-miss-a-reused-identity](rounds-miss-a-reused-identity.md): Rounds did not report an identity that was reused after a restart.
- [run-without-its-traces](run-without-its-traces.md): A run would not open without `traces/`.
- [search-forgets-its-verdicts](search-forgets-its-verdicts.md): A worker's death threw away a whole search.
- [second-ctrl-c-hangs-the-audit](second-ctrl-c-hangs-the-audit.md): A second Ctrl-C left an audit and its workers hanging.
- [settings-showed-defaults](settings-showed-defaults.md): The report's settings showed defaults that no node had.
- [short-cuts](short-cuts.md): What a short cut took depended on the machines.
- [short-link-beside-a-poor-one](short-link-beside-a-poor-one.md): A short link beside a very poor one wrote gigabytes.
- [short-reconnect-s](short-reconnect-s.md): A `reconnect_s` under 5 was not honoured.
- [short-waiting-fault-crawls](short-waiting-fault-crawls.md): A waiting fault with a tiny `for_ms` slows a run on several machines.
- [shut-out-sites-ranked-last](shut-out-sites-ranked-last.md): Sites that were shut out could rank last.
- [sigchld-ignored](sigchld-ignored.md): `sim` died at its first checkpoint if SIGCHLD was ignored.
- [sigterm-ends-the-cluster](sigterm-ends-the-cluster.md): SIGTERM to one host ended the whole cluster.
- [sigterm-lost-in-takeover](sigterm-lost-in-takeover.md): A takeover made a host forget its SIGTERM.
- [silence-was-taken-for-absence](silence-was-taken-for-absence.md): A holder took silence for absence, and set sound copies aside.
- [silent-hosts-were-taken-for-stopped](silent-hosts-were-taken-for-stopped.md): A returning host took silent hosts for a stopped cluster.
- [silent-spare-outlives-down](silent-spare-outlives-down.md): A silent spare outlived `down`.
- [simulations-stay-in-memory](simulations-stay-in-memory.md): Every simulation stayed in memory.
- [simultaneous-faults-were-numbered-by-host](simultaneous-faults-were-numbered-by-host.md): Faults of one moment had other numbers on several machines.
- [site-names-became-numbers](site-names-became-numbers.md): A sweep turned sites' names into numbers.
- [sites-at-other-nodes](sites-at-other-nodes.md): `--sites` chose other nodes than those named.
- [sites-lag-for-good](sites-lag-for-good.md): One machine's sites took most of a second for every command.
- [sleep-began-again](sleep-began-again.md): A `sleep` began again after a reconnection.
- [slips-in-the-fixes-for-clients](slips-in-the-fixes-for-clients.md): Three slips in the fixes for clients.
- [slow-answer-costs-pairs](slow-answer-costs-pairs.md): A program lost its pairs while its site kept it waiting.
- [slow-link-never-finishes-purifying](slow-link-never-finishes-purifying.md): A circuit that purifies twice on a slow link gave no pair.
- [slow-live-copy](slow-live-copy.md): A slow copy of a live folder lacks what was confirmed before it began.
- [slow-machine-not-relieved](slow-machine-not-relieved.md): A slow machine among 16 was never relieved.
- [slow-plans-added-up](slow-plans-added-up.md): Slow plans added up, and one refusal took most of a minute.
- [slow-plans-silence-sites](slow-plans-silence-sites.md): Requests that need purification silenced every site.
- [slurm-and-ssh-options](slurm-and-ssh-options.md): The Slurm recipe and the launcher's ssh lacked options.
- [small-untruths-on-pages](small-untruths-on-pages.md): Smaller wrong statements on the pages.
- [sound-disk-blamed](sound-disk-blamed.md): A sound disk was said to have an input/output error.
- [spare-announces-a-false-loss](spare-announces-a-false-loss.md): A loss was announced though the mirror was whole.
- [spare-speaks-for-the-cluster](spare-speaks-for-the-cluster.md): A spare was taken for the rest of the cluster.
- [speed-of-zero](speed-of-zero.md): An unknown speed was reported as 0.
- [spoilt-file-at-a-start](spoilt-file-at-a-start.md): One spoilt file made `up` crash, or start only halfway.
- [spoilt-mirror-vouched-for](spoilt-mirror-vouched-for.md): An heir trusted a mirror that was gone or damaged.
- [sqlite-goes-by-the-folders-name](sqlite-goes-by-the-folders-name.md): A forgotten run made a file beside the ledger of a new one.
- [stale-copies-of-host-folders](stale-copies-of-host-folders.md): `check` called promises broken when it was given older copies.
- [stale-cursor](stale-cursor.md): A cursor from another history skipped deliveries.
- [stale-hello-evicted](stale-hello-evicted.md): A late hello closed its client's live connection.
- [stale-vote](stale-vote.md): A vote that had failed took over a healthy machine.
- [start-opened-a-missing-ledger](start-opened-a-missing-ledger.md): A host's start opened a ledger that was not there.
- [starved-at-poor-swaps](starved-at-poor-swaps.md): At swap success 0.5, a quarter of `continental`'s clients got nothing.
- [starved-by-sequential-circuits](starved-by-sequential-circuits.md): Under `greedy`, sequential circuits left some clients without a pair.
- [starved-under-overload](starved-under-overload.md): Clients of long routes went unserved under tenfold overload.
- [status-misread-faults-and-dead-sites](status-misread-faults-and-dead-sites.md): `status` and the metrics misread faults, dead sites and refusals.
- [status-promised-more-than-the-cluster-could-lose](status-promised-more-than-the-cluster-could-lose.md): `status` counted copies and zones that were not there.
- [stopped-audit](stopped-audit.md): A run never ended if its last audit was stopped.
- [stopped-call-ended-a-node-later](stopped-call-ended-a-node-later.md): A call that returned just as it was stopped could end its process later.
- [stopped-call-kept-a-lock](stopped-call-kept-a-lock.md): Under Python 3.14, a stopped call could keep the watchdog's lock.
- [suspended-client-gave-up](suspended-client-gave-up.md): A client that was suspended while it dialled gave up as it woke.
- [suspended-run-gives-up](suspended-run-gives-up.md): A suspended run gave up as it woke.
- [sweep-counted-runs-twice](sweep-counted-runs-twice.md): A sweep counted runs twice where two ranges meet.
- [swept-chain-ignores-tables](swept-chain-ignores-tables.md): A swept chain ignored its table of demand.
- [takeover-ends-survivors](takeover-ends-survivors.md): A takeover ended the survivors.
- [takeover-forgets-a-lost-file](takeover-forgets-a-lost-file.md): A takeover made a host forget that it had lost its files.
- [takeover-ignored-a-backups-lock](takeover-ignored-a-backups-lock.md): A takeover deleted the write log under a backup.
- [takeover-leaks-descriptors](takeover-leaks-descriptors.md): Each takeover left descriptors open.
- [takeover-silences-every-site](takeover-silences-every-site.md): A takeover silences every site.
- [takeover-skips-time](takeover-skips-time.md): A takeover skipped simulated time, and sometimes far too much.
- [takeover-took-a-broken-copy](takeover-took-a-broken-copy.md): A takeover threw away a good import of a policy for a broken copy.
- [takeovers-dropped-faults](takeovers-dropped-faults.md): Takeovers dropped faults from the audit, or gave it wrong ones.
- [takeovers-in-turn-lose-the-live-audit](takeovers-in-turn-lose-the-live-audit.md): Takeovers of every machine in turn lose the live audit's results.
- [team-crowded-others-out](team-crowded-others-out.md): A team with many applications could crowd the others out.
- [teleport-had-no-gate-error](teleport-had-no-gate-error.md): `teleport` had no gate error with a `keep` pair.
- [terms-not-finite](terms-not-finite.md): An infinite term became the default.
- [tests-that-depended-on-the-machines-pace](tests-that-depended-on-the-machines-pace.md): Tests that depended on the machine's pace, or on luck.
- [the-busiest-of-many-hosts-was-called-slow](the-busiest-of-many-hosts-was-called-slow.md): The busiest of many hosts on shared cores is called slow.
- [the-check-passed-with-a-copy-missing](the-check-passed-with-a-copy-missing.md): `status --check` passed with a copy missing.
- [the-client-needed-linux](the-client-needed-linux.md): The client needed Linux.
- [the-copy-was-not-the-original](the-copy-was-not-the-original.md): A sealed copy was not its original.
- [the-count-of-deliveries-went-backwards](the-count-of-deliveries-went-backwards.md): The count of deliveries went backwards.
- [the-counter-of-pairs-missed-a-crash](the-counter-of-pairs-missed-a-crash.md): The counter of pairs missed those of a crash.
- [the-end-of-a-login-killed-hosts](the-end-of-a-login-killed-hosts.md): The end of a login killed hosts.
- [the-explorers-pause-overflowed](the-explorers-pause-overflowed.md): The explorer's own client crashed a case.
- [the-key-lets-its-holder-run-code](the-key-lets-its-holder-run-code.md): The run's key lets its holder run code.
- [the-live-page-showed-old-readings-as-live](the-live-page-showed-old-readings-as-live.md): The live page showed old readings as live.
- [the-live-page-showed-what-it-did-not-know](the-live-page-showed-what-it-did-not-know.md): The live page showed what it did not know.
- [the-longest-open-wait-was-zero](the-longest-open-wait-was-zero.md): The longest open wait was 0 while requests waited.
- [the-manuals-first-programs-were-refused](the-manuals-first-programs-were-refused.md): The manual's first programs were refused.
- [the-map-grew-with-every-handover](the-map-grew-with-every-handover.md): The map grew with every handover.
- [the-new-default-hid-the-note-of-members](the-new-default-hid-the-note-of-members.md): The new default of `commit` hid the note of members.
- [the-other-ends-timetables](the-other-ends-timetables.md): The other end's timetables.
- [those-who-got-nothing-were-left-out](those-who-got-nothing-were-left-out.md): Those who got nothing were left out of the figures.
- [thousands-refused](thousands-refused.md): `2,400` was refused although the file showed its decimal mark.
- [thread-hangs-at-close](thread-hangs-at-close.md): A thread hung if its site was closed meanwhile.
- [three-silent-losses](three-silent-losses.md): The loss of both copies went unannounced in four ways.
- [tight-deadline-after-load](tight-deadline-after-load.md): A tight deadline expired on a route that had just become idle.
- [timer-serial-wraps](timer-serial-wraps.md): `run` and `sim` differed after 2^22 timers.
- [times-at-the-edge-of-their-range](times-at-the-edge-of-their-range.md): Times of 1e10 ms crashed or stalled a run.
- [times-off-in-the-last-bit](times-off-in-the-last-bit.md): The tables' times were off in their last bit.
- [torn-history](torn-history.md): A damaged history file was believed.
- [trace-did-not-show-its-shortfall](trace-did-not-show-its-shortfall.md): An older copy of a trace gave false violations.
- [traces-came-back-with-their-ends](traces-came-back-with-their-ends.md): Older traces that came back with `reached` gave false violations.
- [tunnel-drops-resets](tunnel-drops-resets.md): A tunnel did not pass on a reset.
- [tunnel-ends-in-silence](tunnel-ends-in-silence.md): The launcher's tunnel ended after 20 seconds of silence.
- [two-of-three-served-nothing](two-of-three-served-nothing.md): Of three machines, one came back from a pause as another died, and the two served nothing.
- [two-orders-of-sites](two-orders-of-sites.md): Two tables named two sites in opposite orders.
- [two-requests-take-each-others-late-tries](two-requests-take-each-others-late-tries.md): Two requests got no pair where one alone is served.
- [two-rigs-drew-one-subnet](two-rigs-drew-one-subnet.md): Two rigs could draw one subnet.
- [two-servers-for-one-qubit-pair](two-servers-for-one-qubit-pair.md): The halves of a `qubit` pair were in two servers.
- [two-tests-that-raced](two-tests-that-raced.md): Two tests of clusters raced with the system.
- [unit-in-a-named-length](unit-in-a-named-length.md): `--length 'Route length(m)'` was read as kilometres.
- [unit-in-a-number-format](unit-in-a-number-format.md): A cell that showed 850 m was read as 850 km.
- [unknowns-shown-as-facts](unknowns-shown-as-facts.md): With a trace missing, the report printed unknowns as facts.
- [unused-ignored-a-sites-own-requests](unused-ignored-a-sites-own-requests.md): A site called a peer unused though it had made requests to it.
- [unused-links-starved-a-route](unused-links-starved-a-route.md): Links that a route did not use could starve it.
- [up-ends-the-cluster](up-ends-the-cluster.md): `up` ended a live cluster if it could not reach one lost machine.
- [up-forgets-its-options](up-forgets-its-options.md): `up --out` forgot `--take-over-after never`.
- [up-forgot-a-lost-fault-log](up-forgot-a-lost-fault-log.md): `up` forgot that a fault log was lost.
- [up-forgot-a-violation](up-forgot-a-violation.md): `up` and `down` made the audit forget some violations.
- [up-gave-up-at-the-first-refusal](up-gave-up-at-the-first-refusal.md): `up` gave up at the first machine that did not start.
- [up-refuses-a-finished-run](up-refuses-a-finished-run.md): `up` refused a finished run that had lost a machine.
- [upgrade-of-a-run-that-lost-a-machine](upgrade-of-a-run-that-lost-a-machine.md): After an upgrade, `up` refused a finished run that had lost a machine.
- [urgent-beside-bulk](urgent-beside-bulk.md): Urgent requests all expired beside many large ones.
- [urgent-beside-far-bulk](urgent-beside-far-bulk.md): An urgent client's requests expire beside bulk from the far site.
- [urgent-beside-the-peers-chains](urgent-beside-the-peers-chains.md): Urgent requests expired behind the chains that the peer had booked.
- [use-refused-while-busy](use-refused-while-busy.md): A use that was sent in time was refused.
- [vary-split-a-link-model](vary-split-a-link-model.md): `--vary` split a built-in link model.
- [void-pairs-of-a-fault](void-pairs-of-a-fault.md): A fault's count of void pairs contradicted the explanations.
- [vote-left-open](vote-left-open.md): A vote whose host had died stayed open for good.
- [wait-from-a-second-submission](wait-from-a-second-submission.md): A wait ran from the second submission if the first was in a gap.
- [waiting-fault-dropped](waiting-fault-dropped.md): `down` and `up` dropped a fault that was waiting for its moment.
- [waiting-host-mutes-others](waiting-host-mutes-others.md): A host that waited to join silenced healthy machines.
- [waiting-policy-in-a-thread](waiting-policy-in-a-thread.md): Outside the main thread, a policy that waits was never stopped.
- [wall-time-sets-the-end](wall-time-sets-the-end.md): Wall time set the end of a run on several machines.
- [wipes-fire-again](wipes-fire-again.md): On one machine, wipes fired again once their log was lost.
- [wipes-fire-again-without-a-checksum](wipes-fire-again-without-a-checksum.md): Wipes fired again where no checksum showed that the log had gone back.
- [wires-that-no-shard-reported](wires-that-no-shard-reported.md): Broken wires that no shard reported were never acted on.
- [word-from-before-a-wipe](word-from-before-a-wipe.md): A site believed what its peer had said before a wipe.
- [workbook-cells](workbook-cells.md): A workbook's percent cells, errors and stray cells were misread.
- [writes-skipped-after-a-restore](writes-skipped-after-a-restore.md): Writes were acknowledged and then skipped, after a restore.
- [written-duration-forgotten](written-duration-forgotten.md): A written `duration_ms` that equals the default was forgotten.
- [wrong-limit-for-a-thread](wrong-limit-for-a-thread.md): A thread that could not start named the wrong limit.
