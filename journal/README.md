# Journal

One entry for each design decision: the problem, every option that was tried with its numbers, the wrong guesses, and the choice. An entry's
figures describe the commit at which it was written; [the manual](../README.md#manual) describes the present. Start with the
[survey of orphan elimination](orphan-elimination-survey.md).

| subject | entries |
| --- | --- |
| Protocol | [restated rules](protocol-restatements.md), [elimination variants](elimination-variants.md), [a million orphans](orphans-at-scale.md), [trade-offs built both ways](trade-offs.md), [a booking in one round](freight-booking.md), [composition and amendments](freight-composition.md), [durable timers](durable-timers.md), [a child's outcome](child-outcome.md), [the first success](first-success.md), [conflicts among siblings](sibling-conflicts.md), [final answers](final-answers.md), [fresh snapshots](fresh-snapshots.md), [delay and clocks](delay-and-clocks.md), [caveats of the manual](caveats.md), [random nested programs](random-programs.md) |
| Replication | [recovery](consensus-recovery.md), [timers](consensus-timers.md), [snapshots](consensus-snapshots.md), [topology changes](topology-changes.md), [membership in the log](group-membership.md), [shard handover](shard-handover.md), [loss beyond the promise](loss-beyond-the-promise.md) |
| Storage | [write-ahead log](write-ahead-log.md), [checkpoint store](checkpoint-store.md), [bytes to disks](disk-bytes.md), [store work](store-work.md), [damage and repair](damage-and-repair.md), [data growth](data-growth.md), [scans and backup](scan-and-backup.md), [retention and incremental backups](retention.md) |
| Speed | [baseline](baseline.md), [separate machines](separate-machines.md), [the cost of the fixes](release-comparison.md), [machines as they come](unchosen-machines.md), [slow machines](slow-machines.md), [three threads](engine-threads.md), [executors](executors.md), [wake-ups](thread-wake-ups.md), [quote latency](quote-latency.md), [the gRPC transport](grpc-transport.md), [applications' procedures](application-procedures.md), [emulated delay](emulated-delay.md), [the monitor thread](monitor-thread.md), [clients, ports and roots](root-path.md), [long runs](long-runs.md), [CPU per booking](cpu-per-booking.md), [the cost of a call](call-path.md), [the shard's data path](shard-data-path.md), [direct calls, cold records and log bytes](direct-calls.md), [snapshot reads and decoding](snapshot-read-cost.md), [lock slots](lock-slots.md), [garbage collection](garbage-collection.md), [batching](batching.md), [admission](admission.md), [flow control](flow-control.md), [bulk data](bulk-data.md), [node runtime](node-runtime.md), [transport](transport.md), [uneven workloads](uneven-workloads.md), [scarce counters](scarce-counters.md), [failures at peak](failures-at-peak.md), [sequences, rounds and JSON](sequences-and-rounds.md), [buffer reuse](buffer-reuse.md) |
| Large clusters | [scaling](scaling.md), [relays](relaying.md) |
| Operation | [limits and failures of the process](process-limits.md), [bounded work](bounded-work.md), [cluster version](cluster-version.md) |
| Interfaces | [library](library-api.md), [change feed](change-feed.md), [ranges and indexes](finding.md), [a port for gRPC](grpc-port.md), [exact inputs](exact-inputs.md), [TypeScript client](typescript-client.md), [authentication](client-authentication.md), [observability](observability.md), [diagnosis for operators](operator-diagnosis.md) |
| Checks | [reliable tests](reliable-tests.md), [damage test selects other tables](bug-new-damage-test-selects-other-tables.md), [views of another node](bug-new-views-of-another-node.md), [queued effects and poison](invariants.md), [simulator findings](simulator-findings.md), [snapshot window](snapshot-window.md), [mutation run](mutation-run.md), [independent check](independent-check.md), [second independent check](second-independent-check.md), [third independent check](third-independent-check.md), [load generator](benchmark-generator.md), [measuring tails](measuring-tails.md), [restored checks](restored-checks.md), [contradictions between documents](true-documents.md) |

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. A `bug-NN` was reproduced on 9e281f6, a `suspicion-NN` was only suspected there,
and a `bug-new` was found while those were fixed. The open ones are the [known issues](../docs/known-issues.md).

| subject | entries |
| --- | --- |
| Commits and views | [unswept write commits](bug-01-unswept-write-commits.md), [undone insert](bug-02-undone-insert.md), [deposed leader drops commit](bug-03-deposed-leader-drops-commit.md), [required error](bug-04-required-error.md), [fallback error](bug-05-fallback-error.md), [invalid step](bug-06-invalid-step.md), [key forgets error](bug-07-key-forgets-error.md), [session cancel](bug-87-session-cancel.md), [lost alternative](bug-88-lost-alternative.md), [loser reads winner](bug-new-loser-reads-winner.md), [context deadline](bug-89-context-deadline.md), [inherited deltas](bug-90-inherited-deltas.md), [session context](bug-94-session-context.md), [checker of required failures](bug-new-checker-of-required-failures.md), [final feed read precedes a commit](bug-new-final-feed-read-precedes-commit.md), [required failure dropped](bug-new-required-failure-dropped.md), [several scarce records](suspicion-23-several-scarce-records.md), [lost call of long call](bug-new-lost-call-of-long-call.md), [adds after write](bug-new-adds-after-write.md), [forgotten vote](bug-new-forgotten-vote.md), [call timeout omits record](suspicion-26-call-timeout-omits-record.md), [lazy waits for intent](bug-new-lazy-waits-for-intent.md), [commit after slow time reading](bug-new-commit-after-slow-time-reading.md), [undecided required failure](bug-new-undecided-required-failure.md), [serial retry expires](bug-new-serial-retry-expires.md), [required in alternative](suspicion-01-required-in-alternative.md), [required failure without lock](suspicion-02-required-failure-without-lock.md), [cancelled call reads later commits](suspicion-03-cancelled-call-reads-later-commits.md), [property test](suspicion-10-property-test.md), [entry without revocation](suspicion-14-entry-without-revocation.md), [operation after handover](suspicion-14-operation-after-handover.md), [slow siblings of a call](suspicion-23-slow-siblings-of-a-call.md), [recorded error replaces record](bug-new-recorded-error-replaces-record.md) |
| Recovery | [lagging replica resolves conflict](bug-new-lagging-replica-resolves-conflict.md), [cloned node](suspicion-07-cloned-node.md), [clone with new peer](bug-new-clone-with-new-peer-loses-commit.md), [declared copy](bug-new-declared-copy-loses-commit.md), [loss test without evidence](bug-new-loss-test-without-evidence.md), [recover ignores terms](bug-08-recover-ignores-terms.md), [damaged descriptor deletes replica](bug-09-damaged-descriptor-deletes-replica.md), [sole voter accepts own loss](bug-10-sole-voter-accepts-own-loss.md), [old sole voter](bug-11-old-sole-voter.md), [new instance beside data](bug-12-new-instance-beside-data.md), [recover on both sides](bug-13-recover-on-both-sides.md), [late evidence](bug-14-late-evidence.md), [recover during topology command](bug-15-recover-during-topology-command.md), [recover accepts empty group](bug-16-recover-accepts-empty-group.md), [two lost stores](bug-74-two-lost-stores.md), [late group without record](bug-new-late-group-without-record.md), [replaced source hides clock gain](bug-new-replaced-source-hides-clock-gain.md), [node stays recovering](bug-new-node-stays-recovering.md), [two voters during replacement](bug-75-two-voters-during-replacement.md), [conflict missed after restart](bug-new-conflict-missed-after-restart.md), [conflict missed before finalize](bug-new-conflict-missed-before-finalize.md), [clock step hides conflict](bug-new-clock-step-hides-conflict.md), [clock drift hides conflict](bug-new-clock-drift-hides-conflict.md), [link delay hides conflict](bug-new-link-delay-hides-conflict.md), [removed source causes conflict](bug-new-removed-source-causes-conflict.md), [lost descriptor on removed node](bug-new-lost-descriptor-on-removed-node.md), [monotonic step conflicts](bug-new-monotonic-step-conflicts.md), [paused node false conflict](bug-new-paused-node-false-conflict.md), [paused leader conflicts](bug-new-paused-leader-false-conflict.md), [second-hand recovery time](bug-new-second-hand-recovery-time.md), [recover with earlier releases](bug-new-recover-with-earlier-releases.md), [source of an earlier release](bug-new-earlier-source-late-node-conflicts.md), [last site awaits foreign node](bug-new-last-site-awaits-foreign-node.md), [replaced initial voter keeps replica](bug-new-replaced-initial-voter-keeps-replica.md), [recover from learner](bug-new-recover-from-learner.md), [returning peer undoes declaration](bug-new-returning-peer-undoes-declaration.md), [cluster of two releases](bug-new-cluster-of-two-releases.md), [restore without ancestors](bug-new-restore-without-ancestors.md), [interrupted add-node](bug-new-interrupted-add-node.md), [removal deletes conflicting replicas](bug-new-removal-deletes-conflicting-replicas.md), [removal deletes last copy](bug-new-removal-deletes-last-copy.md), [removal restarts started group](bug-new-removal-restarts-started-group.md), [old disk sees creation again](bug-new-old-disk-sees-creation-again.md), [wiped follower is continuous](bug-new-wiped-follower-is-continuous.md), [paused leader confirms topology](bug-new-paused-leader-confirms-topology.md), [removed node skips demotion check](bug-new-removed-node-skips-demotion-check.md), [replaced disk forgets cluster version](bug-new-replaced-disk-forgets-cluster-version.md), [recovery refused for waiting leader](bug-new-recovery-refused-for-waiting-leader.md), [rolling restart stops groups](bug-new-rolling-restart-stops-groups.md), [memberships diverge](suspicion-04-memberships-diverge.md), [recovered group has one copy](suspicion-05-recovered-group-has-one-copy.md), [recovery trusts own view](suspicion-12-recovery-trusts-own-view.md), [meeting sides tear commits](bug-new-meeting-sides-tear-commits.md), [checker rejects quarantine](bug-new-checker-rejects-quarantine.md) |
| Storage | [pending identity deletes data](bug-17-pending-identity-deletes-data.md), [ineffective tests](bug-new-ineffective-tests.md), [stale mirror replaces manifest](bug-18-stale-mirror-replaces-manifest.md), [full disk start panics](bug-66-full-disk-start-panics.md), [medium error stops node](bug-67-medium-error-stops-node.md), [interrupted range read](bug-68-interrupted-range-read.md), [large checkpoint bytes blocks repair](bug-76-large-checkpoint-bytes-blocks-repair.md), [missing format marker](bug-new-missing-format-marker.md), [repair hides damage](bug-new-repair-hides-damage.md), [unverified replicas](suspicion-06-unverified-replicas.md), [pending digest blocks snapshot](bug-new-pending-digest-blocks-snapshot.md), [abandoned snapshot keys](suspicion-11-abandoned-snapshot-keys.md), [move never finishes](suspicion-21-move-never-finishes.md), [rebuild loses race](suspicion-21-rebuild-loses-race.md) |
| Outcomes and retries | [late attempt of a retried write](bug-19-late-attempt-of-a-retried-write.md), [definite refusal of a retry](bug-20-definite-refusal-of-a-retry.md), [lost result of a shared handle](bug-21-lost-result-of-a-shared-handle.md), [outcome after restore](bug-24-outcome-after-restore.md), [restored commit is unavailable](bug-new-restored-commit-unavailable.md), [stale topology](bug-25-stale-topology.md), [deposed leader answers](bug-26-deposed-leader-answers.md), [abort with definite error](bug-27-abort-with-definite-error.md), [session event order](bug-28-session-event-order.md), [event order of a shared handle](bug-new-event-order-of-shared-handle.md), [required error of a shared handle](bug-new-required-error-of-shared-handle.md), [evicted outcomes](bug-93-evicted-outcomes.md), [get outcome does not renew](bug-99-get-outcome-does-not-renew.md), [run timestamp and deadline](bug-new-run-timestamp-and-deadline.md), [transparent gRPC retry](bug-new-transparent-grpc-retry.md), [truncated gRPC message](bug-new-truncated-grpc-message.md), [unknown handle read as absent](bug-new-unknown-handle-read-as-absent.md), [unmarked repeat](suspicion-09-unmarked-repeat.md) |
| Clients and values | [dropped error in TypeScript](bug-22-dropped-error-in-typescript.md), [truncated response in TypeScript](bug-23-truncated-response-in-typescript.md), [changed inputs](bug-50-changed-inputs.md), [changed values in TypeScript](bug-51-changed-values-in-typescript.md), [key input comparison](bug-52-key-input-comparison.md), [long rejection](bug-53-long-rejection.md), [silent node ends Node.js](bug-65-silent-node-ends-nodejs.md), [slow link](bug-78-slow-link.md), [oversized cursor](bug-82-oversized-cursor.md), [gRPC port resets](bug-95-grpc-port-resets.md), [abort reason in TypeScript](bug-new-abort-reason-in-typescript.md), [caught error in TypeScript](bug-new-caught-error-in-typescript.md), [committed body in TypeScript](bug-new-committed-body-in-typescript.md), [lost hold in TypeScript](bug-new-lost-hold-in-typescript.md), [Python exit code](bug-new-python-exit-code.md), [receipt of errors in TypeScript](bug-new-receipt-of-errors-in-typescript.md), [handled errors in TypeScript](bug-new-handled-errors-in-typescript.md), [hold of child handle](bug-new-hold-of-child-handle.md), [keyed run at size limit](bug-new-keyed-run-at-size-limit.md), [rollover of another spelling](bug-new-rollover-other-spelling.md), [refused stream in TypeScript](bug-new-refused-stream-in-typescript.md), [invalid date in TypeScript](suspicion-16-invalid-date-in-typescript.md), [rethrown error in TypeScript](bug-new-rethrown-error-in-typescript.md), [omitted values in TypeScript](bug-new-omitted-values-in-typescript.md), [requests at a removed node](bug-new-removed-node-keeps-requests.md), [skip of a holder that cannot commit](bug-new-skip-of-holder-that-cannot-commit.md), [malformed hold ID](bug-new-malformed-hold-id.md), [renewal at a partitioned node](bug-new-renewal-at-partitioned-node.md), [burst in TypeScript](bug-new-burst-in-typescript.md), [grouped amount in the dashboard](bug-new-grouped-amount-in-dashboard.md), [`--follow` at a restart](bug-new-follow-ends-at-restart.md), [billing retries a refusal](bug-new-billing-retries-refusal.md), [unread error of a shared handle](bug-new-unread-error-of-shared-handle.md), [idempotent run behind a proxy](bug-new-idempotent-run-behind-proxy.md), [commit after another holder's](bug-new-commit-after-other-holder.md) |
| Backups, archives and files | [client outlives restore](bug-29-client-outlives-restore.md), [overlapping backups](bug-30-overlapping-backups.md), [backup of rebuilt cluster](bug-31-backup-of-rebuilt-cluster.md), [repeat drops freed documents](bug-32-repeat-drops-freed-documents.md), [archive resumes old flags](bug-33-archive-resumes-old-flags.md), [overlapping archives](bug-34-overlapping-archives.md), [output replaces archive](bug-35-output-replaces-archive.md), [site added during restore](bug-36-site-added-during-restore.md), [load misreads files](bug-37-load-misreads-files.md), [key of first release](bug-38-key-of-first-release.md), [rebuild after old removal](bug-77-rebuild-after-old-removal.md), [hold stops archive](bug-79-hold-stops-archive.md), [retention of large records](bug-80-retention-of-large-records.md), [partial files of increments](bug-96-partial-files-of-increments.md), [archive at rebuilt cluster](bug-new-archive-at-rebuilt-cluster.md), [legacy clusters share backups](bug-new-legacy-clusters-share-backups.md), [partly known ancestors](bug-new-chain-forgets-root-after-file-restore.md), [unrelated cluster resumes archive](bug-new-unrelated-cluster-resumes-archive.md), [backup after empty restore](bug-new-backup-after-empty-restore.md), [add-node without directory](bug-new-add-node-without-directory.md), [archive blocked by absent ID](bug-new-archive-blocked-by-absent-id.md), [ID commits after raised floor](bug-new-id-commits-after-raised-floor.md), [grouped digits with fraction](bug-new-grouped-digits-with-fraction.md), [lone surrogate in JSON Lines](bug-new-lone-surrogate-in-json-lines.md), [previous client cannot archive](bug-new-previous-client-cannot-archive.md), [manifest cutoff cursor](suspicion-15-manifest-cutoff-cursor.md) |
| Freight | [skip of free window](bug-39-skip-of-free-window.md), [missing number in procedure](bug-40-missing-number-in-procedure.md), [amendment with unknown account](bug-41-amendment-with-unknown-account.md), [amendment after archive](bug-42-amendment-after-archive.md), [listing of zero quantity](bug-43-listing-of-zero-quantity.md), [expiry starved by holds](bug-70-expiry-starved-by-holds.md), [refund overflow](bug-71-refund-overflow.md), [hold behind hold](bug-83-hold-behind-hold.md), [hold born expired](bug-91-hold-born-expired.md), [rollover moves nothing](bug-92-rollover-moves-nothing.md), [expiry starved on slow links](bug-new-expiry-starved-on-slow-links.md), [skips exceed deadline](bug-new-skips-exceed-deadline.md), [release exceeds deadline](bug-new-release-exceeds-deadline.md), [overlapping claims exceed deadline](bug-new-overlapping-claims-exceed-deadline.md), [skip of freed window](bug-new-skip-of-freed-window.md), [freight edge values](suspicion-16-freight-edge-values.md) |
| Time | [confirmation after deadline](bug-44-confirmation-after-deadline.md), [two wrong clocks](bug-45-two-wrong-clocks.md), [floor in the future](bug-46-floor-in-the-future.md), [clock step deletes feed](bug-47-clock-step-deletes-feed.md), [timers stop at one leader site](bug-48-timers-stop-at-one-leader-site.md), [confirmation in open transaction](bug-49-confirmation-in-open-transaction.md), [open scans stop timers](bug-new-open-scans-stop-timers.md), [removed site delays cluster time](bug-new-removed-site-delays-cluster-time.md), [timer sibling deadlock](bug-new-timer-sibling-deadlock.md), [key age from one clock](suspicion-08-key-age-from-one-clock.md), [rescheduled timer and timely confirmation](suspicion-13-rescheduled-timer-and-timely-confirmation.md), [tombstone and blocked timers](suspicion-24-tombstone-and-blocked-timers.md) |
| Security | [anonymous requests fill the budget](bug-54-anonymous-requests-fill-the-budget.md), [unbounded health checks](bug-55-unbounded-health-checks.md), [revocation left requests and handles](bug-56-revocation-left-requests-and-handles.md), [fault procedures were public](bug-57-fault-procedures-were-public.md), [other token learns abort](bug-58-other-token-learns-abort.md), [init replaces tokens](bug-new-init-replaces-tokens.md), [credentials](suspicion-25-credentials.md) |
| Topology and commands | [add-site over long round trips](bug-new-add-site-over-long-round-trips.md), [node stays slow](bug-73-node-stays-slow.md), [unprobed node is suspected](bug-new-unprobed-node-is-suspected.md), [directory lock without timeout](bug-84-directory-lock-without-timeout.md), [restart aborts holds](bug-85-restart-aborts-holds.md), [status ignores partition](bug-86-status-ignores-partition.md), [address change](bug-97-address-change.md), [delayed node keeps transactions](bug-new-delayed-node-keeps-transactions.md), [failed finalize blocks rollback](bug-new-failed-finalize-blocks-rollback.md), [two dead nodes not removable](bug-new-two-dead-nodes-not-removable.md), [unstarted site not removable](bug-new-unstarted-site-not-removable.md), [cut link of a relay](bug-new-cut-link-of-relay.md), [relay bounds](suspicion-22-relay-bounds.md) |
| Limits and progress | [failure limit](bug-59-failure-limit.md), [slot commits overflow entry](bug-60-slot-commits-overflow-entry.md), [parallel adds stall shard](bug-61-parallel-adds-stall-shard.md), [unbounded responses](bug-62-unbounded-responses.md), [abort causes](bug-63-abort-causes.md), [received outputs stay charged](bug-64-received-outputs-stay-charged.md), [intent beside reachable majority](bug-69-intent-beside-reachable-majority.md), [writer starves](bug-72-writer-starves.md), [idle feed consumers](bug-81-idle-feed-consumers.md), [index build byte limit](bug-98-index-build-byte-limit.md), [hold that cannot commit](bug-new-hold-that-cannot-commit.md), [refused unmarked repeat](bug-new-refused-unmarked-repeat.md), [resumed majority serves](bug-new-resumed-majority-serves.md), [withdrawn skip](bug-new-withdrawn-skip.md), [elections at the limits](suspicion-17-elections-at-the-limits.md), [collapse under load](suspicion-18-collapse-under-load.md), [renewed transactions expire](suspicion-19-renewed-transactions-expire.md), [cleanup bound](suspicion-20-cleanup-bound.md), [race on tree flags](suspicion-24-race-on-tree-flags.md), [final reads exceed timeout](bug-new-final-reads-exceed-timeout.md), [undone Add below blind write](bug-new-undone-add-below-blind-write.md), [full heap refuses open transaction](bug-new-full-heap-refuses-open-transaction.md), [open transactions exceed memory limit](bug-new-open-transactions-exceed-memory-limit.md) |
