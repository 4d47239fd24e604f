# Restored checks

A model-labelled audit read the changes to tests between 4d098ff and 9e281f6, and listed 26 checks that had been loosened or had a gap from the start.
This entry has them under the audit's numbers. No restored check has shown a wrong answer or a lost commit.

## Checks of safety

| item | gap | now | shown to fail by |
| --- | --- | --- | --- |
| 1 | The simulated operator avoided a second source for a recovery. | It runs the selection and the refusals of `recover` itself. | No random seed was tried. [Scripted tests](bug-13-recover-on-both-sides.md) force the race. |
| 2 | Emptied nodes got the current cluster file. | They start with their own, and get the current one only after the reads. | No random seed was tried. [Its bug](bug-12-new-instance-beside-data.md) has scripted tests. |
| 3 | Nothing was read after a forced recovery, which repeated every 5 s. | A group with a current survivor must keep its counter, and one recovery must suffice. All records of such shards are read and checked against the history. Every seed has the restore, and the disaster if it has four nodes. | Seeds 7401602 and 7402986, below |
| 4 | Any late answer could lack its windows and revision, and windows were unchecked after archiving. | Only a booking with a document may. The competing booking is read, and is a tombstone exactly if it has a document. Each window is quoted and asked for again. | Four wrong histories in `TestArchiveAnomalies` |
| 5 | After any lost disk, descriptors and divergences were unchecked. | Only a group that lost two members' disks may diverge, and its known descriptors are forgotten once. Divergences outlast a restart. | [Memberships that diverge](suspicion-04-memberships-diverge.md) |
| 6 | A deadline's tolerance summed every clock step of the run. | It counts the faults that overlap the group, and the residual error of earlier ones until the node's restart. | Three in `TestLifecycleAnomalies` |
| 7 | A trimmed feed could lack any prefix, and any cursor could expire. | Only up to the last change that is beyond the retention's age or bytes. | `TestCheckFeedFindsOmittedChanges`, `TestChangeExpiresOnlyBeyondRetention`. An engine with half the age failed seeds 5, 18 and 26, and one with a quarter of the bytes seed 67. |
| 8 | The final read of the feed could lack a late commit. | It needs every commit of the history. | `TestCheckFeedFindsOmittedChanges` |
| 9 | `id_reused` was unchecked for a rejected ID. | It needs an earlier request with other content, and is wrong for the rejected content. | Two in `TestPlantedFinalityAnomalies` |
| 10 | A snapshot's timestamp was not compared with its node's commits, and no quote raced both bookings. | It is compared with the one-shot commits that its process has acknowledged. `TestSnapshotBeforeRecovery` runs fresh and stale. A racing quote may omit only an overlapping commit without a conflict. | Three in `TestRacingQuoteAnomalies`. A timestamp lowered by 1 s failed the first seed. |
| 11 | Every repeat was granted an unseen attempt. Reasons and timestamps were ignored. | Only after a retry. A reason must name what is exhausted, and a booking's timestamps must rise. | Five in `TestLifecycleAnomalies` |
| 12 | Any orphan could read commits after its own transaction's. | [Only a cancelled call](suspicion-03-cancelled-call-reads-later-commits.md). | `TestCheckVerifiesOrphanThatOutlivesCommit` |
| 19 | The former members' empty disks had become old ones. | Both cases run. | An engine without the start's gossip pulls and the wait for the instance ID fails the empty case. |
| 25 | A snapshot's orphans were timed from the client's end. The simulator had no cleanup bound in restores and disasters. | Each run of a root has an ID and an end. The bound covers the locks of those phases. | `TestPlantedProbeAnomalies`, `TestCleanupBoundCoversScripts` |

The changed engines were temporary, and are not in tools/mutate.

## Checks of availability

| item | now | result |
| --- | --- | --- |
| 13 | The upgrade, both topology changes and the faulty clock have the default election timeout in the strict mode. | Pass |
| 14 | So have the failover tests and three of the benchmark's tests, with adaptive placement. | Pass |
| 15 | The limits cases share one cluster. CI runs all tests of the library with the timeouts of one minute. | Pass. The leaders' delay stops growing at about 32 s. |
| 16 | The outage waits for no earlier fault. A scheduled restart skips the stopped node. | [The cause is fixed](bug-75-two-voters-during-replacement.md). A variant that begins every outage amid frames delayed by 1 to 4 s passed 746 seeds. |
| 17 | A second deadlock needs both the engine's report of a concurrent sibling and a cause that the workload knows: alternatives, a timeout, half a deadline or a faulty clock. | 1,200 seeds with 1,289 serial retries pass. |
| 18 | The scripted interleavings run a second time with adaptive placement, and all their assertions. | 18 failed, none on a view: each cuts or holds a link, which a detour bypasses. They and the other users of `newLossScenario` keep the fixed placement. |
| 20 | Without a failover the limits cases repeat nothing, and CI runs them. `connections` fills the port with health checks and with other requests, and requires the status 200. Every write of an open transaction must succeed while the heap fills. | Pass. The first write at a shard [showed a bug](bug-new-full-heap-refuses-open-transaction.md). |
| 21 | Single attempts in the strict mode | Pass |
| 22 | The cut link has 1.5 s again, and every neighbour at most a fifth of the load. | Pass. The delayed node's limit of no transaction [showed a bug](bug-new-delayed-node-keeps-transactions.md). |
| 23 | `NodeSlow` and `LinkCut` must be absent in the strict mode. | Pass |
| 24 | `test/faults/run` adds a service run with the default replacement delay. | 9,593 rounds under 74 faults pass. |
| 26 | CI runs 1,000 seeds of test/nesting with restarts. | Pass, in 14 s |

The strict mode in real time is a CI stage of its own, of about 3 minutes. The tolerant forms remain for the parallel stages and the race detector.

## Other known gaps

| gap | now |
| --- | --- |
| Three limits of `test/overload` were lowered. | [Expected failures](suspicion-18-collapse-under-load.md) at full strictness |
| One cleanup bound was measured on the fence clock. | CI also measures it in real time. |
| Nothing showed on processes that a stale table is caught. | `TestTableWithStaleContentIsNeverServed` builds the stale table itself. Without the page checksums it shows IDs that are booked twice. The original script needs two real tables of equal size, and no compaction in the next seconds. In 7 of 8 runs one of those conditions failed, and the other run passed. |
| CI does not run `test/limits -full`. | Unchanged. It takes over 5 minutes alone, and [failed three cases](suspicion-17-elections-at-the-limits.md) on a busy machine. |
| Timers and ID floors are not in the random simulator. | Unchanged |

## Tests that the fixes had loosened

Model-labelled testers judged these less strict than at 9e281f6.

| test | gap | now |
| --- | --- | --- |
| The lock table's model | It considered fewer orders of siblings, because the earlier ones included impossible orders. | It also replays each transaction in one serial order, that of completion. One of 300,000 cases failed on another impossible order: a child's `Add` without one that its parent had inherited since. The model now omits that. |
| Its sweep test | It applied pending facts before the comparison, which hid a holder that a sweep had missed. | No failure may be pending, and the totals are compared first. It fails without a sweep's second pass. It still draws no failure within a settled activity. |
| Its failover | The same, and the test went on with that repaired table. The bounds of single entries were not compared. | No failure may be pending, the bounds are compared, and it goes on with an untouched restoration. |
| `TestPromotionBeforeRecovery` | It cut two voters, so nothing bounded the one report that a learner may omit. | A voter, a group of two voters and a silent learner each have a case, which fails without its clause. |
| A racing quote | It could omit a booking that had skipped a window, and show the later release of that window. Timestamps were unused. | Every access counts in order, and an omitted commit must be above the quote's timestamp. Both new wrong histories passed the earlier checker. |

The six edits of de48ca3 and bdd6d90 that unmasked mutants had a second check. Four add cases to their tests and keep the earlier one, and one widens its mutant.
`revoked-direct-call-runs` now removes three clauses. Its test passes without the revocation's clause alone, and without the other two alone, so these are redundant defences.

Two hazard tests failed on other seeds and timer phases, both by their own fault. `TestRevocationEvictedAtCap` closed its cluster while bodies slept.
`TestExtensionProlongsFailedDescendant` polled, and its last attempt could start before the bound, just ahead of the release. It now makes one attempt at the bound, at 22 phases. Both pass on 40 random seeds.

## Runs

| run | result |
| --- | --- |
| Six fault runs on processes, of 30 s to 4 minutes, on 3 to 5 sites: 323 faults, 4,040 groups, 1,588 archived bookings | Verified |
| 4,927 fresh seeds at ba97af0 | 7401602 and 7402986 report that a group needs a second recovery. In the first, the operator repeated it 1 s after the recovered leader had reported its loss. Not examined further. |
| 1,000 seeds with the restore and the disaster in each | Pass |
| 876 seeds with no wait before the outage | One more of that kind, and one whose node counted its network as slow for 90 s |
| 903 seeds with the most cancels and errors | In one, in `lazy`, four waits for a release had no answer for 90 s. One node was isolated, two others had restarted in turn, and a site's groups did not serve. |

## Wrong guesses and limits

- Item 8 was expected to need a second read. The final read already follows the check that no root remains.
- An engine that dropped one segment too many by size passed 60 seeds, so random seeds check the limit of bytes only coarsely.
- The first two wrong histories for the racing quote were reported as early expiries, so their reservation became a booking.
- A drift leaves a residual error of up to half its duration, which still widens a deadline's tolerance until the node restarts.
- The timestamp check of item 10 omits commits from before a node's restart. The check of values covers them.

The history format rose to 3. `verify` reads 1 and 2 with their former exemptions for attempts and clock errors.
