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
| Checks | [reliable tests](reliable-tests.md), [queued effects and poison](invariants.md), [simulator findings](simulator-findings.md), [snapshot window](snapshot-window.md), [mutation run](mutation-run.md), [independent check](independent-check.md), [second independent check](second-independent-check.md), [third independent check](third-independent-check.md), [load generator](benchmark-generator.md), [measuring tails](measuring-tails.md) |
