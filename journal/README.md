# Journal

An entry's figures describe the commit at which it was written; [the manual](../docs/README.md) describes the present.
Start with the [survey of orphan elimination](orphan-elimination-survey.md).

## Decisions

One entry for each design decision: the problem, every option that was tried with its numbers, the wrong guesses, and
the choice.

- [Shorter intervals on machines with headroom](adaptive-batching.md)
- [Admission control](admission.md)
- [One refusal for an unquoted digit group](ambiguous-quantities.md)
- [An application's own procedures](application-procedures.md)
- [Encrypted backups in object storage](backups-in-object-storage.md)
- [Balancing by measured load](balancing.md)
- [The baseline](baseline.md)
- [When to send, propose and sync](batching.md)
- [The benchmark's generator, ledger and scenario measurements](benchmark-generator.md)
- [A group starts only in directories that a command names](blank-replicas-and-creators.md)
- [Bounded work](bounded-work.md)
- [Reuse of frame and entry buffers](buffer-reuse.md)
- [Bulk data on slow links](bulk-data.md)
- [Hooks and ordered listings](business-rules.md)
- [The cost of a call](call-path.md)
- [Caveats of the manual](caveats.md)
- [Change feed](change-feed.md)
- [Checkpoint store](checkpoint-store.md)
- [Checks that could not fail](checks-that-could-not-fail.md)
- [A child's outcome](child-outcome.md)
- [Client authentication](client-authentication.md)
- [One rule for a client's errors](client-error-rule.md)
- [One closed timestamp for each site](closed-timestamps-for-each-site.md)
- [Tokens in the cluster, partners and the audit log](cluster-tokens.md)
- [Cluster version](cluster-version.md)
- [Recovery of a replica whose disk may be old (F10)](consensus-recovery.md)
- [Checkpoints, log retention and snapshots](consensus-snapshots.md)
- [Elections, heartbeats and messages per entry](consensus-timers.md)
- [Continuous backup](continuous-backup.md)
- [What the fixes since b7c16c1d cost on one machine](cost-of-the-fixes.md)
- [CPU per booking](cpu-per-booking.md)
- [A request that crashes its node](crashing-requests.md)
- [Damage and repair](damage-and-repair.md)
- [Data growth, and cost by the state of a record](data-growth.md)
- [Network delay and the cleanup bound](delay-and-clocks.md)
- [Direct calls, cold records and log bytes](direct-calls.md)
- [Bytes to disks](disk-bytes.md)
- [Durable timers](durable-timers.md)
- [Hybrid, eager and lazy elimination](elimination-variants.md)
- [Which end emulates a link's delay](emulated-delay.md)
- [Three threads for one node](engine-threads.md)
- [Exact inputs, retries and spellings](exact-inputs.md)
- [As many executors as processors](executors.md)
- [Only a command creates a cluster](explicit-bootstrap.md)
- [What a failover costs beyond its election](failover-cost.md)
- [Failures beside `uneven` at 60,000 a second](failures-at-peak.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [Final answers and skipped locks](final-answers.md)
- [Range locks, affinities and indexes](finding.md)
- [The first runs on 1,000 machines](first-runs-on-1000-machines.md)
- [The first success](first-success.md)
- [Flow control for each destination](flow-control.md)
- [Placement and failover changes on forty machines](forty-machines-with-placement.md)
- [Starting thousands of nodes without a link for each pair](forwarded-evidence.md)
- [A booking in one wide-area round](freight-booking.md)
- [Composition and amendments](freight-composition.md)
- [Fresh snapshots](fresh-snapshots.md)
- [Garbage collection and the loop](garbage-collection.md)
- [A handle names its generation](generation-in-handles.md)
- [Generations, the stop, and set-aside replicas](generations-and-set-aside-replicas.md)
- [Membership in each group's own log](group-membership.md)
- [A port for gRPC](grpc-port.md)
- [The gRPC port's own transport](grpc-transport.md)
- [A renewed hold at an overloaded shard](holds-in-overload.md)
- [Hop batches](hop-batches.md)
- [The field `reservation` needs no new format version](identity-reservation-format.md)
- [What an idle node costs](idle-cost.md)
- [A key's digest that cannot decide](inconclusive-key-digests.md)
- [An independent check of suspensions, absences and partners](independent-check-of-absences-and-partners.md)
- [An independent check of balancing, late refunds and the fixes of absences](independent-check-of-balancing.md)
- [An independent check of the continuous backup](independent-check-of-continuous-backup.md)
- [An independent check of the changes to failovers](independent-check-of-failover-changes.md)
- [An independent check of generations and of the clients' error rule](independent-check-of-generations.md)
- [An independent check of local quotes](independent-check-of-local-quotes.md)
- [An independent check of changed tests, the benchmark's verdicts and the detection of losses](independent-check-of-loss-detection.md)
- [An independent check of splits, probes and hop batches](independent-check-of-splits-and-probes.md)
- [An independent check of the release](independent-check-of-the-release.md)
- [Independent check](independent-check.md)
- [Queued effects, assertions and poison](invariants.md)
- [Late epochs of sold-out records](late-epochs.md)
- [Overloaded relays must be able to catch up](late-paths.md)
- [Late and unannounced work of a client](late-work-of-a-client.md)
- [Placing leaders and transactions by measured lateness](leader-placement.md)
- [The Go library and its client](library-api.md)
- [What the code assumes about Raft, Pebble and the operating system](library-assumptions.md)
- [Instruments for slow machines, failures and large clusters](load-instruments.md)
- [Lock slots](lock-slots.md)
- [What degrades in a long run](long-runs.md)
- [Loss beyond the promise](loss-beyond-the-promise.md)
- [A lost node returns with a lost topology change](lost-topology-changes.md)
- [A manual for newcomers: groups of pages, and guides of half the size](manual-structure.md)
- [Marks in the log](marks-in-the-log.md)
- [Measuring tails, uneven traffic and slow machines](measuring-tails.md)
- [Message descriptors, the shard map and peer selection](message-descriptors.md)
- [The runtime's monitor thread](monitor-thread.md)
- [Mutants beside their tests, compiled once](mutants-compiled-once.md)
- [Do the hazard tests detect anything?](mutation-run.md)
- [Nested calls through relays](nested-calls-through-relays.md)
- [Node runtime](node-runtime.md)
- [Observability](observability.md)
- [Forced recovery as an offline plan](offline-recovery.md)
- [Diagnosis for operators](operator-diagnosis.md)
- [Ordered incarnations](ordered-incarnations.md)
- [Survey: the orphan elimination family, and how deadlines and abort knowledge travel](orphan-elimination-survey.md)
- [Orphans at full counts](orphans-at-scale.md)
- [Ownership of records, and old shard maps](ownership.md)
- [Package structure](package-structure.md)
- [Telling pauses from load](pauses-and-load.md)
- [Limits and failures of the process](process-limits.md)
- [A node uses one processor while that is enough](processor-count.md)
- [Where the implementation restates the starting rules](protocol-restatements.md)
- [The latency of a hot quote](quote-latency.md)
- [Random nested programs](random-programs.md)
- [A model and a sweep for the plans of a recovery](recovery-model-and-sweep.md)
- [Relays that change at run time](relay-planning.md)
- [Relays against direct connections](relaying.md)
- [What relays cost on 480 machines](relays-on-480-machines.md)
- [The cost of the fixes since 4d098ff](release-comparison.md)
- [The release on forty machines](release-runs-on-forty-machines.md)
- [Runs of the release on one machine](release-runs-on-one-machine.md)
- [Reliable tests](reliable-tests.md)
- [A second JSON parse, and the keys that miss the cache](remaining-booking-costs.md)
- [Renewals go before new work](renewals-before-new-work.md)
- [Quotes from a copy at their node](replicated-counters.md)
- [Reported gaps](reported-gaps.md)
- [A renewed hold survives an election](reserved-terms.md)
- [Restarts beside a dead node](restarts-beside-a-dead-node.md)
- [Restored checks](restored-checks.md)
- [Retention and incremental backups](retention.md)
- [Clients, ports and roots](root-path.md)
- [Rounds and quorums in sequence](rounds-in-sequence.md)
- [Runs on 480 machines](runs-on-480-machines.md)
- [Relays and hop batches on separate machines](runs-on-many-machines.md)
- [Which runtime tricks repeat their gain](runtime-tricks.md)
- [Scaling to 1,000 machines](scaling.md)
- [Prefix scans, backup and restore](scan-and-backup.md)
- [Probes and intakes for sold-out records](scarce-counter-probes.md)
- [Scarce counters](scarce-counters.md)
- [Second independent check](second-independent-check.md)
- [Throughput on separate machines](separate-machines.md)
- [Sequences, one-round repeats and compiled JSON](sequences-and-rounds.md)
- [The shard's data path](shard-data-path.md)
- [A handover that fails no call](shard-handover.md)
- [Conflicts among siblings, and starving writers](sibling-conflicts.md)
- [Simulator findings](simulator-findings.md)
- [The simulator's sweep of the release](simulator-sweep-of-the-release.md)
- [Slow connections, and the HTTP/2 gate without a hook](slow-connections-and-http2-gate.md)
- [Slow machines, busy sites and cut links](slow-machines.md)
- [The slowest request of a site's outage](slowest-request-of-an-outage.md)
- [The cost of snapshot reads and decoding](snapshot-read-cost.md)
- [Cheaper repeats, and a lower margin](snapshot-repeats.md)
- [A minimum for the snapshot window](snapshot-window.md)
- [Few coordinators, and paths that the source selects](source-selected-paths.md)
- [Splitting a shard beside open holds](splits.md)
- [Store work](store-work.md)
- [Third independent check](third-independent-check.md)
- [Page faults, wake-ups and the shard executor](thread-wake-ups.md)
- [Timers for sparse pairs](timers-for-sparse-pairs.md)
- [Changing the topology of a running cluster](topology-changes.md)
- [Four trade-offs, built both ways](trade-offs.md)
- [Peer transport](transport.md)
- [Contradictions between documents](true-documents.md)
- [The TypeScript client](typescript-client.md)
- [Forty machines as they come](unchosen-machines.md)
- [Archive lines that no receipt confirms](unconfirmed-archive-lines.md)
- [Uneven workloads and operation sizes](uneven-workloads.md)
- [Upgrading a cluster whose forced recovery is unfinished](upgrade-during-a-recovery.md)
- [Tests of real nodes in virtual time](virtual-time-tests.md)
- [Where the time goes](where-the-time-goes.md)
- [Write-ahead log](write-ahead-log.md)

## Bugs

One entry for each bug or suspected bug: how it showed, its cause, its fix and its test. The open ones are the
[known issues](../docs/reference/known-issues.md).

- [Writes of a failed child commit](bug-01-unswept-write-commits.md)
- [A failed child's Insert loses its read of absence](bug-02-undone-insert.md)
- [A deposed leader shows half of an acknowledged commit](bug-03-deposed-leader-drops-commit.md)
- [A transaction committed after its required operation had failed](bug-04-required-error.md)
- [A fallback's error became the result of every step](bug-05-fallback-error.md)
- [A batch with an invalid step ran the others](bug-06-invalid-step.md)
- [An idempotency key forgot a final error](bug-07-key-forgets-error.md)
- [`recover` ignored terms, and deleted the replica with the commits](bug-08-recover-ignores-terms.md)
- [A lost descriptor or topology made a node discard intact replicas](bug-09-damaged-descriptor-deletes-replica.md)
- [A recovered group accepted its next loss by itself](bug-10-sole-voter-accepts-own-loss.md)
- [A service's abort let the owner commit half of a transfer](bug-100-service-abort-keeps-parent.md)
- [A Go holder's `Commit` succeeded without its write](bug-101-commit-hides-failed-work.md)
- [The client's own repeat overwrote a later acknowledged write](bug-102-late-copy-of-a-repeated-run.md)
- [1,250 cents committed as 125,000](bug-103-values-change-in-transit.md)
- [Another holder's failure made an existing record read as absent](bug-104-abort-cause-answers-other-record.md)
- [A record whose index function panicked was missing from a successful read](bug-105-index-panic-hides-record.md)
- [`archive --older-than 30d` archived a booking of 30 s ago](bug-106-record-of-unknown-age.md)
- [`bench` wrote into the cluster of `FENCETX_URL`](bug-107-bench-uses-environment-url.md)
- [`CommitHold` of an aborted hold answered `outcome_unknown` at every repeat](bug-108-aborted-hold-stays-unknown.md)
- [Errors that a retry would cure were called final](bug-109-curable-errors-called-final.md)
- [One old disk from just after `recover` served alone](bug-11-old-sole-voter.md)
- [An equal repeat got `idempotency_key_reused`](bug-110-quoted-zero-in-key-digest.md)
- [`recover --apply` revived a replaced decision, and repeated transaction IDs](bug-111-recovery-revives-replaced-entries.md)
- [`recover --apply` lost commits if two voters failed during a move](bug-112-recovery-during-promotion.md)
- [`recover --apply` gave up evidence without a word, and completed a plan that lost commits](bug-113-apply-hides-assumptions.md)
- [Partial transactions lay in no gap](bug-114-partial-transactions-outside-gaps.md)
- [Damage to a node's descriptors applied an old plan again](bug-115-old-plan-removes-replica.md)
- [An export lacked commits, and `discard` deleted their only copy](bug-116-incomplete-export.md)
- [The backup after a forced recovery destroyed the one with the lost commits](bug-117-backup-after-recovery.md)
- [Cursors and clients kept timestamps that a forced recovery had taken back](bug-118-timestamps-after-recovery.md)
- [A forced recovery left the shards with different states of a restore](bug-119-restore-across-recovery.md)
- [Emptied nodes formed a new cluster while the nodes with the data were down](bug-12-new-instance-beside-data.md)
- [Two old disks left half a transaction](bug-120-two-old-disks.md)
- [Two truncated logs served with none of their commits](bug-121-truncated-logs.md)
- [Old disks kept serving beside the added node that had the evidence](bug-122-unknown-node-gives-no-evidence.md)
- [`check-archive` passed although a file was missing](bug-123-missing-archive-file.md)
- [After a bootstrap, every group waited for every node](bug-124-new-groups-wait-for-every-node.md)
- [A late node drew a connection from every other](bug-125-late-node-draws-connections.md)
- [Overloaded relays collapsed](bug-126-relays-collapse-under-overload.md)
- [A restart waited for a dead node without replicas](bug-127-restart-waits-for-dead-node.md)
- [`status` was slow in a large cluster, and advised needless recoveries](bug-128-slow-status.md)
- [`recover` froze a large cluster and could not send its plan](bug-129-recovery-plan-exceeds-request-limit.md)
- [Two recoveries that could not see each other deleted a random side](bug-13-recover-on-both-sides.md)
- [A change of the topology aborted relayed calls](bug-130-topology-change-aborts-calls.md)
- [Relayed streams ignored the real round trip](bug-131-relayed-streams-ignore-the-round-trip.md)
- [A late node overloaded its follower, and a catch-up froze its lateness](bug-132-late-node-overloads-follower.md)
- [One connection without a token caused elections](bug-133-anonymous-readiness-stalls-engine.md)
- [B133: a viewer caused elections, and callers got rights and reserves of others](bug-133-viewer-and-foreign-rights.md)
- [An invalid clients file kept a revoked token, and `status` passed](bug-134-invalid-clients-file.md)
- [B134: a revoked token stayed valid at a node with an old file](bug-134-old-clients-file.md)
- [B134: clients failed over to a removed node](bug-134-removed-node-gets-tokens.md)
- [B135: one request or timer crashes node after node](bug-135-crashing-procedure.md)
- [B135: crashes that the monitor did not report](bug-135-other-crashes.md)
- [B136: a slow or looping index function stops every node](bug-136-index-function-stalls-node.md)
- [B136: a slow index function delayed checkpoints and other indexes](bug-136-slow-index-function.md)
- [A node's crash froze the TypeScript client's process](bug-137-reset-freezes-typescript.md)
- [Valid requests took a node past its memory limit](bug-138-requests-exceed-memory-limit.md)
- [An idle node refused work for good](bug-139-idle-node-stays-overloaded.md)
- [A leader with old disks served until the evidence arrived](bug-14-late-evidence.md)
- [A full disk ended a node](bug-140-full-disk.md)
- [A vanished table, or a discard with the log on another volume, stopped a node](bug-141-vanished-table-and-log-volume.md)
- [A node that failed during `recover` stopped the whole cluster when it returned](bug-142-returning-node-stops-cluster.md)
- [A stalled disk or a slow export kept the cluster frozen](bug-143-recovery-waits-for-one-node.md)
- [An empty node that a recovery had frozen could not rejoin](bug-144-frozen-empty-node.md)
- [A slow leader with one hold kept its coordinator in elections](bug-145-slow-owner-causes-endless-elections.md)
- [`add-node` and the cluster waited for each other](bug-146-add-node-waits-for-its-node.md)
- [`archive`, `list-bookings` and `free-windows` never finished over long round trips](bug-147-pages-exceed-deadline.md)
- [Large requests cause elections](bug-148-large-requests-cause-elections.md)
- [Overlapping holds starved slow retries](bug-149-slow-retry-starves.md)
- [Bookings of three sold-out records starved](bug-149-three-scarce-records.md)
- [`recover` skipped its acceptance beside a waiting `topology` command](bug-15-recover-during-topology-command.md)
- [A run under wrong clocks refused every new UUIDv7](bug-150-wrong-clocks-raise-floor.md)
- [A reset connection aborted renewed holds](bug-151-reset-aborts-renewed-holds.md)
- [An orphan's required operation aborted its owner, and an unsent `Commit` ended a renewal](bug-152-orphan-aborts-owner.md)
- [An early repeat defeated its own request](bug-153-early-repeat-defeats-its-request.md)
- [The TypeScript client kept waiting for a silent node](bug-154-typescript-waits-for-silent-connect.md)
- [A small `skew-bound` let locks outlast the cleanup bound](bug-155-small-skew-bound.md)
- [`status` was healthy while no disk wrote](bug-156-status-hides-stalled-disks.md)
- [`remove-node` returned before the new machine had its replicas](bug-157-remove-node-returns-early.md)
- [`init` took a URL for a directory, and a feed's wait ended after 9 s](bug-158-data-dir-url-and-feed-wait.md)
- [A late nested call expired its transaction](bug-159-late-nested-call-expires.md)
- [Deltas that cancel out blocked other Adds](bug-159-offsetting-adds.md)
- [Blocked timers delayed the slow timers of other procedures](bug-159-slow-timer-waits-behind-blocked.md)
- [`recover` continued an empty group that was not named](bug-16-recover-accepts-empty-group.md)
- [A benchmark met its cleanup target without any orphan](bug-160-cleanup-without-orphans.md)
- [The manual and two commands contradicted the product](bug-161-manual-contradicts-product.md)
- [`identity.json.tmp` alone makes a node delete its log and store](bug-17-pending-identity-deletes-data.md)
- [A stale mirror replaces the intact manifest](bug-18-stale-mirror-replaces-manifest.md)
- [A late first attempt of a retried `Put` overwrote later writes](bug-19-late-attempt-of-a-retried-write.md)
- [A marked retry got `overloaded` after its first attempt had committed](bug-20-definite-refusal-of-a-retry.md)
- [A resumed session reported a lost result as a definite error, and its owner committed the write](bug-21-lost-result-of-a-shared-handle.md)
- [TypeScript committed past an error that a promise combinator had dropped](bug-22-dropped-error-in-typescript.md)
- [TypeScript took a response without its body for an empty success](bug-23-truncated-response-in-typescript.md)
- [A committed transaction was reported as aborted after a restore or a recovery](bug-24-outcome-after-restore.md)
- [A node that missed `add-site` denied the site and its holds](bug-25-stale-topology.md)
- [A deposed leader reported an aborted child as committed](bug-26-deposed-leader-answers.md)
- [`AbortHold` aborted and answered "nothing changed"](bug-27-abort-with-definite-error.md)
- [A session's events entered the feed out of order](bug-28-session-event-order.md)
- [A client that outlived a restore wrote partial backups](bug-29-client-outlives-restore.md)
- [After overlapping backups, a restore took the older one](bug-30-overlapping-backups.md)
- [A backup during a rebuild replaced the real one](bug-31-backup-of-rebuilt-cluster.md)
- [The repeat of an interrupted `free` deleted the only copy of freed records](bug-32-repeat-drops-freed-documents.md)
- [A corrected `archive` freed bookings by the interrupted run's flags](bug-33-archive-resumes-old-flags.md)
- [Overlapping archives recorded refunded bookings as committed](bug-34-overlapping-archives.md)
- [`export` replaced a file of an archive](bug-35-output-replaces-archive.md)
- [A site added during a restore took writes](bug-36-site-added-during-restore.md)
- [`load` stored `1,200` as 1, and misread line breaks](bug-37-load-misreads-files.md)
- [A key of release 0.1.0 was refused after the upgrade](bug-38-key-of-first-release.md)
- [`skipLocked` finally rejected a booking for a free window](bug-39-skip-of-free-window.md)
- [`freight.v1.*` took a missing JSON number for 0](bug-40-missing-number-in-procedure.md)
- [An amendment that paid 0 accepted an unknown account](bug-41-amendment-with-unknown-account.md)
- [After `archive`, an amendment lost or exchanged its windows](bug-42-amendment-after-archive.md)
- [`ListBookings` panicked for a quantity of 0](bug-43-listing-of-zero-quantity.md)
- [`Confirm` committed after the deadline](bug-44-confirmation-after-deadline.md)
- [Two wrong clocks expired reservations early](bug-45-two-wrong-clocks.md)
- [Two wrong clocks raised a floor that refused every new ID](bug-46-floor-in-the-future.md)
- [In `eager`, one wrong clock deleted the whole feed](bug-47-clock-step-deletes-feed.md)
- [No timer fired while one site led every first shard](bug-48-timers-stop-at-one-leader-site.md)
- [A confirmation inside an open transaction committed after the deadline](bug-49-confirmation-in-open-transaction.md)
- [Inputs changed without an error](bug-50-changed-inputs.md)
- [TypeScript changed strings, map keys and reused buffers](bug-51-changed-values-in-typescript.md)
- [A key took equal inputs for different, and different ones for equal](bug-52-key-input-comparison.md)
- [A long rejection became `internal`](bug-53-long-rejection.md)
- [One connection without a token made a node refuse every client](bug-54-anonymous-requests-fill-the-budget.md)
- [Health checks without a token took unbounded memory](bug-55-unbounded-health-checks.md)
- [A revoked token's pending request received later bookings](bug-56-revocation-left-requests-and-handles.md)
- [With fault injection, an application token overwrote reserved records](bug-57-fault-procedures-were-public.md)
- [Any token learned an outcome after a leader change](bug-58-other-token-learns-abort.md)
- [One transaction panicked its coordinator](bug-59-failure-limit.md)
- [A burst of valid Adds panics a shard's leader](bug-60-slot-commits-overflow-entry.md)
- [16,000 parallel Adds on one counter stall its shard](bug-61-parallel-adds-stall-shard.md)
- [One valid request took gigabytes, or got a response that gRPC cannot receive](bug-62-unbounded-responses.md)
- [Abort causes kept a node overloaded](bug-63-abort-causes.md)
- [Results that a client had received stayed charged](bug-64-received-outputs-stay-charged.md)
- [A silent node ended the process that used the TypeScript client](bug-65-silent-node-ends-nodejs.md)
- [A start on a full disk panics](bug-66-full-disk-start-panics.md)
- [A bad sector or a missing segment stops a node](bug-67-medium-error-stops-node.md)
- [Damage to one replica stops another, intact shard](bug-68-interrupted-range-read.md)
- [An intent outlasted the cleanup bound beside a reachable majority](bug-69-intent-beside-reachable-majority.md)
- [Overlapping holds kept a reservation from expiring](bug-70-expiry-starved-by-holds.md)
- [A reservation whose refund would overflow never expired](bug-71-refund-overflow.md)
- [A writer of five records never wins against short readers](bug-72-writer-starves.md)
- [A node stayed "slow: network" until it restarted](bug-73-node-stays-slow.md)
- [Two lost stores left a group without a leader](bug-74-two-lost-stores.md)
- [A replacement left two voters, and one failure then stopped the group](bug-75-two-voters-during-replacement.md)
- [With a large `checkpoint-bytes`, a snapshot restarts for ever](bug-76-large-checkpoint-bytes-blocks-repair.md)
- [A cluster that had removed a node under 0.1.0 could not be rebuilt](bug-77-rebuild-after-old-removal.md)
- [On a slow link, large requests and `restore` never finished](bug-78-slow-link.md)
- [One hold made `archive` fail](bug-79-hold-stops-archive.md)
- [`archive` and `prune-keys` never finished on large records](bug-80-retention-of-large-records.md)
- [About 130 idle feed consumers starved the others](bug-81-idle-feed-consumers.md)
- [An oversized cursor was retried for ever, and failed the client's other transactions](bug-82-oversized-cursor.md)
- [A `Hold` behind another ran to its timeout](bug-83-hold-behind-hold.md)
- [Commands waited for a directory lock despite `--timeout` and SIGTERM](bug-84-directory-lock-without-timeout.md)
- [A rolling restart aborted short holds](bug-85-restart-aborts-holds.md)
- [`status --check` passed during a partition](bug-86-status-ignores-partition.md)
- [A session's cancelled call kept its locks](bug-87-session-cancel.md)
- [A call that may fail alone aborted its transaction](bug-88-lost-alternative.md)
- [A batch under a context's deadline aborted its transaction](bug-89-context-deadline.md)
- [Adds that are in bounds under every outcome wait or fail](bug-90-inherited-deltas.md)
- [A `Hold` that had waited expired before its first `KeepAlive`](bug-91-hold-born-expired.md)
- [The rollover example moved nothing for ordinary bookings](bug-92-rollover-moves-nothing.md)
- [Aborted children evicted other clients' outcomes](bug-93-evicted-outcomes.md)
- [A session's context allowed a top-level transaction](bug-94-session-context.md)
- [The gRPC port reset requests that the client port answers](bug-95-grpc-port-resets.md)
- [Killed incremental backups left their partial files](bug-96-partial-files-of-increments.md)
- [A change of all peer addresses could not roll](bug-97-address-change.md)
- [An index build has an unstated byte limit](bug-98-index-build-byte-limit.md)
- [`GetOutcome` did not renew, although the manual said that every request does](bug-99-get-outcome-does-not-renew.md)
- [After `add-coordinator`, `add-node` and `init` refused the unchanged topology file](bug-added-coordinator-blocks-add-node.md)
- [A coordinator that was added after a recovery invalidated the earlier feed cursors](bug-added-coordinator-invalidates-cursor.md)
- [An incomplete intent on an assumed disk lay in no gap](bug-assumed-disk-hides-incomplete-intent.md)
- [A refusal by the freight service had no address in the audit log](bug-audit-refusal-lacks-address.md)
- [`bootstrap` connected one node to every other](bug-bootstrap-connects-to-every-node.md)
- [Two smaller faults of contexts and signals](bug-child-context-and-commit-signal.md)
- [A closed connection to S3 was reported as a damaged backup](bug-closed-download-reported-as-damage.md)
- [A discard that a timeout had caused hid that timeout](bug-discard-after-timeout-hides-required-operation.md)
- [An emptied destination stayed "restorable", and the job copied nothing again](bug-emptied-destination-reported-restorable.md)
- [A destination refused the backups of a side with the same counter](bug-equal-counter-refuses-backups.md)
- [A procedure that failed at its deadline did not count as timed out](bug-error-at-deadline-hides-required-operation.md)
- [One wrong clock and one restart dated all later points tomorrow](bug-future-clock-mislabels-points.md)
- [A gap ended below the commits that it had lost](bug-gap-ends-below-lost-commits.md)
- [After a change of keys, the new key could not restore an incremental backup](bug-increment-for-new-recipient.md)
- [A failover after a split lost points of a continuous backup](bug-interrupted-base-loses-points.md)
- [A late machine kept its shard beside idle cores](bug-late-machine-keeps-its-shard.md)
- [A node that joined after a recovery waited for a lost node](bug-later-node-awaits-lost-node.md)
- [A restarted node seemed to use 5.5 cores](bug-load-after-injected-crash.md)
- [A long backlog at a shard aborted renewed holds](bug-long-backlog-aborts-renewed-holds.md)
- [Two aborts that no code had chosen discarded a required operation](bug-lost-result-discards-required-operation.md)
- [TypeScript took the reason of an aborted signal for the node's answer](bug-new-abort-reason-in-typescript.md)
- [`add-node` failed after its commit](bug-new-add-node-without-directory.md)
- [`add-site` never finishes with round trips of 300 ms](bug-new-add-site-over-long-round-trips.md)
- [Parallel Adds never committed after their transaction had written the counter](bug-new-adds-after-write.md)
- [`archive` at a rebuilt cluster blocked the restore and left wrong lines](bug-new-archive-at-rebuilt-cluster.md)
- [One lookup of an absent ID stopped `archive`](bug-new-archive-blocked-by-absent-id.md)
- [A backup was refused after the restore of an empty one](bug-new-backup-after-empty-restore.md)
- [The billing example retried a permanent refusal for ever](bug-new-billing-retries-refusal.md)
- [A burst of requests made TypeScript declare a healthy node failed](bug-new-burst-in-typescript.md)
- [TypeScript aborted after an error that the body had caught](bug-new-caught-error-in-typescript.md)
- [An increment with partly known ancestors opened a chain to unrelated clusters](bug-new-chain-forgets-root-after-file-restore.md)
- [The simulator rejects a right failure of a required Add](bug-new-checker-of-required-failures.md)
- [The simulator took the quarantine's refusal for a bug](bug-new-checker-rejects-quarantine.md)
- [Clock drift hides a conflict](bug-new-clock-drift-hides-conflict.md)
- [A step of a wall clock hid a conflict (partly open)](bug-new-clock-step-hides-conflict.md)
- [A replaced process voted with a peer that had joined meanwhile](bug-new-clone-with-new-peer-loses-commit.md)
- [A new cluster of two releases had two cluster versions](bug-new-cluster-of-two-releases.md)
- [TypeScript's `commit` failed after another holder had committed](bug-new-commit-after-other-holder.md)
- [A decision followed its commit deadline](bug-new-commit-after-slow-time-reading.md)
- [TypeScript reported a failure for a body whose handle had committed](bug-new-committed-body-in-typescript.md)
- [A restart hid the conflict with a majority that had still served](bug-new-conflict-missed-after-restart.md)
- [A restart hid a conflict at cluster version 4, or directly after `recover`](bug-new-conflict-missed-before-finalize.md)
- [A cut link of a relay aborts transactions](bug-new-cut-link-of-relay.md)
- [A damage test sometimes damages another group's table](bug-new-damage-test-selects-other-tables.md)
- [A declared copy ignored its resumed original](bug-new-declared-copy-loses-commit.md)
- [A slightly delayed node kept a few transactions](bug-new-delayed-node-keeps-transactions.md)
- [A late node stopped every group after a recovery from ed2b799](bug-new-earlier-source-late-node-conflicts.md)
- [The events of two holders of a handle entered the feed in reverse order](bug-new-event-order-of-shared-handle.md)
- [Holds kept a reservation from expiring on wide-area links](bug-new-expiry-starved-on-slow-links.md)
- [A failed `finalize-upgrade` silently ended the rollback](bug-new-failed-finalize-blocks-rollback.md)
- [The simulator's final read of the feed precedes a commit](bug-new-final-feed-read-precedes-commit.md)
- [A fault run of 10 minutes could not finish](bug-new-final-reads-exceed-timeout.md)
- [`changes --follow` ended when its node restarted](bug-new-follow-ends-at-restart.md)
- [A commit lost a write, because its root counted a vote that the shard had forgotten](bug-new-forgotten-vote.md)
- [A full heap refused the first write of an open transaction](bug-new-full-heap-refuses-open-transaction.md)
- [With Go 1.27, no crash was reported](bug-new-go127-crash-labels.md)
- [The dashboard booked the amount 1.000 as 1](bug-new-grouped-amount-in-dashboard.md)
- [`load` stored `1,200.50` as 1](bug-new-grouped-digits-with-fraction.md)
- [TypeScript committed past a rethrown error, and aborted after a caught one](bug-new-handled-errors-in-typescript.md)
- [`CommitHold` reported a subtransaction as committed](bug-new-hold-of-child-handle.md)
- [A hold was answered that could never commit](bug-new-hold-that-cannot-commit.md)
- [An ID below an acknowledged floor committed](bug-new-id-commits-after-raised-floor.md)
- [An idempotent TypeScript run got a definite error although it had committed](bug-new-idempotent-run-behind-proxy.md)
- [Two checks had no effective test](bug-new-ineffective-tests.md)
- [A repeated `init` replaced the tokens](bug-new-init-replaces-tokens.md)
- [Restarts during `add-node` stopped the cluster, and the repeat could not finish](bug-new-interrupted-add-node.md)
- [A key lowered the limit of a run's input](bug-new-keyed-run-at-size-limit.md)
- [`recover --from` a lagging replica deletes commits of the side that is kept](bug-new-lagging-replica-resolves-conflict.md)
- [The last site waited for a node of another instance](bug-new-last-site-awaits-foreign-node.md)
- [A replica without any log record forgot its damage](bug-new-late-group-without-record.md)
- [`lazy` waited for an intent whose coordinator was unreachable](bug-new-lazy-waits-for-intent.md)
- [Clusters of release 0.1.0 replaced each other's backups](bug-new-legacy-clusters-share-backups.md)
- [A link delay hid a conflict](bug-new-link-delay-hides-conflict.md)
- [`load` changed an ID with a lone surrogate](bug-new-lone-surrogate-in-json-lines.md)
- [A losing alternative read the winner's write](bug-new-loser-reads-winner.md)
- [A test of loss detection had no witness](bug-new-loss-test-without-evidence.md)
- [In a long-running call, a call that may fail alone aborted the transaction](bug-new-lost-call-of-long-call.md)
- [The simulator expected a descriptor that only removed nodes had kept](bug-new-lost-descriptor-on-removed-node.md)
- [A cancelled TypeScript `hold` denied the rejection that it had recorded](bug-new-lost-hold-in-typescript.md)
- [A malformed hold ID had an unknown outcome behind a proxy](bug-new-malformed-hold-id.md)
- [The sides of a one-sided recovery tore commits when they met](bug-new-meeting-sides-tear-commits.md)
- [A store without its format marker stops the node with no remedy](bug-new-missing-format-marker.md)
- [A replica conflicts after a backward step of its monotonic clock](bug-new-monotonic-step-conflicts.md)
- [Restarted nodes rewound their clocks for ever](bug-new-node-stays-recovering.md)
- [A follower with an old disk counted as having seen a group's creation](bug-new-old-disk-sees-creation-again.md)
- [TypeScript omitted a getter, and sent a missing delta as 0](bug-new-omitted-values-in-typescript.md)
- [Open scans stopped the timers of a shard](bug-new-open-scans-stop-timers.md)
- [Open transactions with large writes exceeded the memory limit](bug-new-open-transactions-exceed-memory-limit.md)
- [`Hold` and `Amend` never accepted berth requests that `Book` accepted](bug-new-overlapping-claims-exceed-deadline.md)
- [A twice paused leader confirmed an old topology](bug-new-paused-leader-confirms-topology.md)
- [A paused leader conflicts after a lossless recovery](bug-new-paused-leader-false-conflict.md)
- [A resumed node reported a false conflict](bug-new-paused-node-false-conflict.md)
- [A group never committed again while its leader had a digest entry pending](bug-new-pending-digest-blocks-snapshot.md)
- [The previous release's `archive` failed at upgraded nodes](bug-new-previous-client-cannot-archive.md)
- [The Python example exited with "no effect" after its booking had committed](bug-new-python-exit-code.md)
- [TypeScript committed past a dropped error that a helper had thrown again](bug-new-receipt-of-errors-in-typescript.md)
- [A recorded error replaced a record that existed](bug-new-recorded-error-replaces-record.md)
- [`recover --from` kept the other side's history](bug-new-recover-from-learner.md)
- [`recover` beside nodes of earlier releases (partly open)](bug-new-recover-with-earlier-releases.md)
- [A forced recovery is refused for a leader that waits for a lost node](bug-new-recovery-refused-for-waiting-leader.md)
- [Behind HAProxy, the TypeScript client resent an `Add` that had run](bug-new-refused-stream-in-typescript.md)
- [The refusal of a proxy's unmarked repeat passed for a definite failure](bug-new-refused-unmarked-repeat.md)
- [A committed booking could never be cancelled, amended or expired](bug-new-release-exceeds-deadline.md)
- [A `remove-node` after `recover` deleted the other side's conflicting replicas](bug-new-removal-deletes-conflicting-replicas.md)
- [A replaced member deleted the only copy of a commit](bug-new-removal-deletes-last-copy.md)
- [A removal replaced a started group with an empty one](bug-new-removal-restarts-started-group.md)
- [A removed node kept each freight request until its timeout](bug-new-removed-node-keeps-requests.md)
- [A removed node deleted the only copy of commits](bug-new-removed-node-skips-demotion-check.md)
- [After `remove-site`, each reading of cluster time waited 0.5 s](bug-new-removed-site-delays-cluster-time.md)
- [A group stopped again after the source of its recovery had left it](bug-new-removed-source-causes-conflict.md)
- [TypeScript renewed its transactions only at a partitioned node](bug-new-renewal-at-partitioned-node.md)
- [A replica reads its records as absent just before its repair ends](bug-new-repair-hides-damage.md)
- [A node with a replaced disk served at the cluster's initial version](bug-new-replaced-disk-forgets-cluster-version.md)
- [`remove-node` waited for ever for a replica of a new group](bug-new-replaced-initial-voter-keeps-replica.md)
- [A majority that had replaced the source forgot its clock gain](bug-new-replaced-source-hides-clock-gain.md)
- [Another holder of a handle committed after a required operation had failed](bug-new-required-error-of-shared-handle.md)
- [Three more ways to commit after a required failure](bug-new-required-failure-dropped.md)
- [A cluster without recorded ancestors continued an unrelated chain](bug-new-restore-without-ancestors.md)
- [`Commit` of a restored, committed hold got `unavailable`](bug-new-restored-commit-unavailable.md)
- [Two resumed nodes ignored a recovery for 10 s](bug-new-resumed-majority-serves.md)
- [TypeScript committed past an error that a helper had read and thrown again](bug-new-rethrown-error-in-typescript.md)
- [A returning peer undoes `declare-current`](bug-new-returning-peer-undoes-declaration.md)
- [A rolling restart or upgrade stopped groups while another node was down](bug-new-rolling-restart-stops-groups.md)
- [The rollover example moved nothing for another spelling of the voyage](bug-new-rollover-other-spelling.md)
- [`Run` ignored a recorded error's timestamp, and overflowed a distant deadline](bug-new-run-timestamp-and-deadline.md)
- [Gaps and regressions of the `recover` fixes (partly open)](bug-new-second-hand-recovery-time.md)
- [A serial retry delayed alternatives and fan-outs until they expired](bug-new-serial-retry-expires.md)
- [`skipLocked` finally rejected a booking for a window that an open transaction had freed](bug-new-skip-of-freed-window.md)
- [A record was skipped for a holder that could only abort](bug-new-skip-of-holder-that-cannot-commit.md)
- [A `skipLocked` booking never reached its free choice](bug-new-skips-exceed-deadline.md)
- [A timer with a deadlock among siblings never committed](bug-new-timer-sibling-deadlock.md)
- [Behind HAProxy, grpc-go applied one `Add` twice](bug-new-transparent-grpc-retry.md)
- [A truncated gRPC message gave an internal error](bug-new-truncated-grpc-message.md)
- [Neither of a site's two dead nodes could be removed](bug-new-two-dead-nodes-not-removable.md)
- [A cancelled call hid the required failure of an alternative](bug-new-undecided-required-failure.md)
- [An undone Add below a blind write blocked other Adds](bug-new-undone-add-below-blind-write.md)
- [After a token's rotation, `Get` reported an existing record as absent](bug-new-unknown-handle-read-as-absent.md)
- [`remove-node` took a running node for dead](bug-new-unprobed-node-is-suspected.md)
- [Another holder of a handle committed past an error that no code had read](bug-new-unread-error-of-shared-handle.md)
- [An unrelated restored cluster resumes an archive's manifest](bug-new-unrelated-cluster-resumes-archive.md)
- [A site whose first node never started could not be removed](bug-new-unstarted-site-not-removable.md)
- [The fault scenario joins the views of different nodes](bug-new-views-of-another-node.md)
- [A follower with an empty disk counted as continuous](bug-new-wiped-follower-is-continuous.md)
- [A withdrawn skip hid a rejection](bug-new-withdrawn-skip.md)
- [Offloading fed an overload](bug-offloading-feeds-overload.md)
- [Ordered listings expired](bug-ordered-listing-expires.md)
- [Placement changed under an even load](bug-placement-changes-under-even-load.md)
- [A restore from S3 returned an older backup than the last one written to its URL](bug-prefix-hides-object.md)
- [A token's rate limit aborted renewed holds](bug-rate-limit-aborts-renewed-holds.md)
- [`recover` with a token of the cluster cancelled itself](bug-recover-cancels-own-token.md)
- [`recover` relied on a node without disk space](bug-recover-relies-on-full-node.md)
- [A new group stayed blank after a forced recovery](bug-recovery-misses-new-group.md)
- [A recovery preferred a former voter's stale log](bug-recovery-prefers-stale-former-voter.md)
- [A recovery's clock step could expire the whole feed](bug-recovery-step-expires-feed.md)
- [TypeScript hid why a repeated commit stayed unknown](bug-refused-repeat-of-commit.md)
- [A partner's repeat of a committed booking got `id_reused`](bug-repeat-of-a-moved-booking.md)
- [A required operation in OnChange prevents an expiry](bug-required-rule-prevents-expiry.md)
- [A restarted node led before it was ready](bug-restarted-node-leads-early.md)
- [A node that paused while it ran `recover` froze the next generation](bug-resumed-command-freezes-cluster.md)
- [A few requests took over 3 s after a kill at the peak rate](bug-revocation-limit-at-peak.md)
- [A distant node kept accepting a revoked token](bug-revocation-misses-a-distant-node.md)
- [A recovery from a damaged log deleted the intact entries after the damage](bug-salvage-drops-later-entries.md)
- [A recovery from a checkpoint without its state stopped the source's node](bug-salvage-without-state-stops-node.md)
- [A saved timestamp skipped the commits after a forced recovery](bug-saved-timestamp-skips-new-commits.md)
- [A second recovery from the same disk copies repeated timestamps](bug-second-recovery-repeats-timestamps.md)
- [`status` did not report a snapshot that does not fit](bug-snapshot-without-space.md)
- [A split during an outage of the destination lost the rest of that outage](bug-split-during-outage-loses-points.md)
- [A repeated restore omitted the records of a shard that had split](bug-split-of-a-reopened-shard.md)
- [A split with nothing to move ended all backups and exports](bug-split-with-nothing-to-move.md)
- [A site whose machines fail one after another ends innocent requests](bug-staggered-outage-ends-repeats.md)
- [A quote with a staleness of 500 ms omitted a commit that was 1.1 s old](bug-stale-quote-under-a-slow-clock.md)
- [`status --check` often failed on hundreds of machines](bug-status-check-on-many-machines.md)
- [A timeout hid a required operation of a call](bug-timeout-hides-required-operation.md)
- [A transport's retry of a `Hold` left its first copy unordered](bug-transport-retry-leaves-late-hold.md)
- [Two dead machines disconnected two sites](bug-two-dead-machines-disconnect-sites.md)
- [TypeScript replaced the caller's `attempt` of a hold](bug-typescript-hold-ignores-attempt.md)
- [A loser's required failure failed the transaction](suspicion-01-required-in-alternative.md)
- [A failed required Add contradicted the rest of its view](suspicion-02-required-failure-without-lock.md)
- [A cancelled call reads commits later than its own transaction's](suspicion-03-cancelled-call-reads-later-commits.md)
- [Memberships could diverge after two lost disks](suspicion-04-memberships-diverge.md)
- [A recovered group acknowledged commits from one copy](suspicion-05-recovered-group-has-one-copy.md)
- [A table without checksums is adopted, and a slow replica is never compared](suspicion-06-unverified-replicas.md)
- [A node that its clone had replaced voted again](suspicion-07-cloned-node.md)
- [A key that is no UUIDv7 was pruned by one node's wall clock](suspicion-08-key-age-from-one-clock.md)
- [A proxy's unmarked repeat applied an operation twice](suspicion-09-unmarked-repeat.md)
- [The lock table's property test once failed with another escrow bound](suspicion-10-property-test.md)
- [Keys of an unfinished transfer revive deleted records](suspicion-11-abandoned-snapshot-keys.md)
- [A recovery trusted its own node, and could prefer an emptied store](suspicion-12-recovery-trusts-own-view.md)
- [A rescheduled timer, and a timely confirmation](suspicion-13-rescheduled-timer-and-timely-confirmation.md)
- [An entry lacks both a revocation and a reading past its expiry](suspicion-14-entry-without-revocation.md)
- [An operation could run at a leader that had handed over](suspicion-14-operation-after-handover.md)
- [Unchecked manifests, future cutoffs, and cursors of other topics](suspicion-15-manifest-cutoff-cursor.md)
- [The highest window, and a berth with a negative quantity](suspicion-16-freight-edge-values.md)
- [TypeScript sent an invalid date as `null`](suspicion-16-invalid-date-in-typescript.md)
- [Elections at the limits](suspicion-17-elections-at-the-limits.md)
- [Collapses under load](suspicion-18-collapse-under-load.md)
- [Renewed transactions expire](suspicion-19-renewed-transactions-expire.md)
- [Misses of the cleanup bound](suspicion-20-cleanup-bound.md)
- [The move of seed 154834081868251 never finished](suspicion-21-move-never-finishes.md)
- [A rebuild loses the race with a fast log](suspicion-21-rebuild-loses-race.md)
- [Unbounded queues, and a half-connected relay](suspicion-22-relay-bounds.md)
- [Bookings that need several scarce records rarely commit](suspicion-23-several-scarce-records.md)
- [Slow siblings in a called procedure deadlocked in every retry](suspicion-23-slow-siblings-of-a-call.md)
- [User code read the flags of a tree without the mutex](suspicion-24-race-on-tree-flags.md)
- [An invalid tombstone, and blocked timers](suspicion-24-tombstone-and-blocked-timers.md)
- [Three suspicions about credentials](suspicion-25-credentials.md)
- [A timed-out call did not name the record that it waited for](suspicion-26-call-timeout-omits-record.md)
- [`bootstrap` reported a cluster that it could not complete](suspicion-bootstrap-reports-existing-cluster.md)
- [A clone of a machine's memory votes as the same process](suspicion-cloned-memory.md)
- [The lock table's property test once reported another escrow bound](suspicion-escrow-bound.md)
- [Each interim leader started a new wait for the owner](suspicion-interim-leaders-restart-wait.md)
- [A record that was wrong before it was written is served until the next digest](suspicion-record-wrong-before-write.md)
- [A repeated `recover` replayed every log, and forgot which replicas were current](suspicion-repeated-recovery-forgets-states.md)
- [A suspension notifies every root in one step](suspicion-suspension-stalls-owner.md)
- [The owner and the interim leader wait on different clocks](suspicion-suspension-uses-fence-clock.md)

<!-- Generated by `go run ./tools/docgen`. Do not edit. -->
