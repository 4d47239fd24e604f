# Caveats of the manual

A model-labelled review of the conditions and limits in the README, the manual, the Go API's comments and the protos, and of final answers, fresh
snapshots and the clock monitor. The question for each was whether default settings give a wrong result, a loss or a leak. Lost disks, size bounds and input
encodings have entries of their own.

## Fixed

| caveat or case | result before | fix | test |
| --- | --- | --- | --- |
| "A lost hold keeps its locks until its deadline" | The repeat of a `skipLocked` hold skipped its own window, waited for its own ID, and was rejected for good. | An insert does not skip a holder of the same value. | `TestRepeatDoesNotSkipItsOwnHold` |
| "`skipLocked` may reject a window until `AbortHold` has returned" | `CommitHold` or `KeepAlive` reported an abort, and the next booking was rejected for the freed window. | Both report it after the release. | `TestHoldReportedAsEndedIsNotSkipped` |
| `load` accepts "extra columns" | It took a bookings export for inventory: a booking of 1 slot became a voyage with 1 slot. | It refuses the column `booking_id`. | `TestRejectionsSurviveLoadAndRestore` |
| "Except for an ID with CRLF" | A CSV export loaded under another ID. | CSV refuses it, and JSON Lines keeps it. | `TestIDWithCRLF` |
| "Only a killed command leaves the partial file" | Each killed backup left a copy of the records. | The next replacement removes those that no process has locked. | `TestReplaceRemovesOnlyAbandonedPartialFiles` |
| An overflow is `invalid_field` | A gRPC retry of an adjustment or a cancel reported it as definite, although it depends on the data. Found by reading. | It is `outcome_unknown` there. | `TestOverflowDecidesNoEarlierAttempt` |
| The proto said that a rejected ID "stays usable" | It does not. | The comment | |
| "A removed node's certificate stays valid" | It could run any transaction and had the operator right. | The client port refuses it. Peers give it only the topology and descriptors; a refused handshake would have kept it from deleting its replicas. | `TestRemovedNodeIsTrusted`, `TestFailedMachineIsReplaced` |

| option for the repeated hold | verdict |
| --- | --- |
| Lock the ID before the windows | Not built. It adds a round, and the release can still reach the ID's shard first. |
| Ask the holder's coordinator before each skip | Not built. It would cover every way in which a hold ends, but a skip would take a further wide-area round and fail while that coordinator is unreachable. |
| Compare the inserted values | Chosen. A window's value is its booking ID, and only an operation that would skip compares it. |

`KeepAlive` cannot wait for a release time, because the caller's other holds would expire. After 250 ms plus the renewal's duration it lists the hold as `unreachable`.

## Open

| caveat | verdict |
| --- | --- |
| A removed node's log may hold records | A leak if its disk is not destroyed. |
| `export` and `load` move no booking, window or used ID to another cluster | A loss if they replace `backup` and `restore`. Rejected and adjustment IDs are stored as digests, which only a backup has. |
| A `Hold` without `skipLocked` that fails after a lost call waits only 250 ms for its release | Until its release time, another ID's `skipLocked` booking can skip its windows. |
| Bookings, rejected IDs and keys stay on disk; a key's age is on one wall clock | Needs a design for retention. |

## Kept

| caveat | reason |
| --- | --- |
| In-doubt intents outlast the cleanup bound | The transaction may have committed. |
| `unknown_record`, `booking_not_found` and an overflow resolve no unknown outcome | Each is true of its own request. Recording it would use up the ID of a request that precedes its `load`. The Go and TypeScript clients keep `outcome_unknown`. |
| A hold's outcome is retained for an hour or 200,000 commits | Afterwards the answer is "unknown", never "aborted". |
| An open transaction, a snapshot or an export ends with its leader | An error, which clients retry. |
| A snapshot may show only the later of two overlapping commits without a conflict | It is a serial state, and neither was acknowledged before it. |
| A maximum staleness, `lazy`, `eager`, `WithIdempotent`, unauthenticated modes, `declare-current` | Not defaults. |
| A paused node's bound counts from the end of the pause; a goroutine may ignore its context | It runs nothing meanwhile, and afterwards receives no data. |
| A procedure may run twice, and data may bypass the fence | Outside any library's control. |
| An error that is wrapped without `%w` becomes permanent; `RecordError` in a child records nothing | The caller is told of a failure, and nothing has committed. |
| Commits after a backup are absent from its restore | A backup is one timestamp. |
| A backup is not encrypted; tokens do not expire; application tokens share records | The file's mode is 0600, a token can be revoked, and a cluster hosts one application. |
| A token list applies when it is copied to a node | The node has no other source. |
| Logs and spans are dropped under backpressure; a span's error may name a record | No record is lost, and tracing is off by default. |
| Limits of size and count, overloaded relays, fixed shard counts | Refusals or lost throughput. |

## Suspected and not confirmed

These were traced in the source, with no experiment.

| suspicion | why it holds |
| --- | --- |
| A deposed shard leader answers `booking_not_found`, because an aborted transaction confirms no term | A failed call's reply also waits for its locks to be logged. |
| A rejection's early release reaches a shard that later gets the commit | A demoted shard is not among the decision's writers. |
| A checkpoint lowers a coordinator's last commit | It restores the closed timestamp, which is higher. |
| A new shard leader lacks the versions that name a coordinator | It refuses timestamps below its oldest version. |
| A long error under a key takes the path of a long output, and reports success | Its encoding is truncated first. |
| A client that dialled before a site was added omits it from a backup | The snapshot checks the stored topology. |
