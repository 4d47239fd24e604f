# Independent check

## Problem

The promises had been checked by the simulator, which leaves out the transport, the files, Pebble, the client and the freight application, and by a
comparison of final states, which ignores what quotes and orphans saw. The checker was written apart from the engine and imports none of it.
[docs/promises.md](../docs/reference/promises.md) has the method and the current figures.

## Result

No violation in the system. Three rounds of the three variants on one machine (4, 5 and 5 minutes; 283, 344 and 356 faults), two 5-minute service tests
(121 and 129 faults), and four runs on separate machines. The last of those local rounds was at commit 6d62fe0. Histories of `mix` with two nodes a site, a replay,
`sell-out`, `hot-account`, `idle`, `coordinator-crash`, `long-bookings`, `site-outage` and `clock-skew` also verify.

The check was repeated, with new seeds, after the work on speed, storage and relays. None of these runs had a violation.

| commit | run | faults in the three variants | service test |
| --- | --- | --- | --- |
| 105e86d | `test/faults/run 5m` | 335 | 21,200 rounds, 126 faults |
| 1737ef2 | the same with `--sites 4 --nodes-per-site 2` | 326 | 21,494 rounds, 115 faults |
| c2429ab | `test/faults/run 5m` | 336 | 20,804 rounds, 121 faults |
| c2429ab | 4 minutes with two processors a node | 88, `hybrid` only | |
| c2429ab | `go test -race ./test/faults` | every kind | passed |
| 82df664 | 4 minutes with three threads a node: `hybrid`, and `eager` with `-race` | 88 and 83 | |
| 110e6e6 | three threads, 5,000 bookings a second on 5 sites, a 64 KiB cache and 256 KiB checkpoints, for 150 s | 46, `hybrid` only | |
| f059b67 | three threads, `-race` and a 64 KiB cache, for 200 s: `lazy` with two nodes a site, and `hybrid` in overload | 68 and 54 | |
| 2e10c1b | three threads and `-race` | | 11,951 rounds, 67 faults |
| 8cfddb0 | `test/faults/run 5m` | 339 | 20,885 rounds, 115 faults |
| 8cfddb0 | the same with three threads in the variants | 332 | 20,327 rounds, 121 faults |
| 8cfddb0 | 4 minutes with three threads and `-race` | 79, `hybrid` only | |
| 6d5e4e6 | `test/faults/run 5m` with three threads in the variants | 338 | 20,676 rounds, 122 faults |

Bugs 11 to 17 of the simulator's journal were found by seeds or by reading. No run on real processes showed any of them.

## The review of the split into three threads

A model that wrote none of the changes since 0454574 read them; the findings are model-labelled. It read the engine's threads, the recycling of
activities, `Batch`, the deferred records, the shard's and the lock table's layouts, admission and the store's pacing. It found no wrong answer and no data loss.

| finding | change |
| --- | --- |
| A checkpoint lists a coordinator's decisions by shard, and the deferred queue assumes timestamp order. A follower that restored one could keep a commit that the shard had acknowledged, until the next acknowledgement. Delivery is idempotent, so only memory and a repeated message were at stake. | `Restore` ends the deferral; `TestRestoredFollowerDropsAcknowledgedCommit`. |
| No test forced a node's executors onto their own threads, so CI's race detector did not reliably see that mode. | `TestParallelExecutorsKeepThePromises`. The tests of the library, the application, the cluster and the deployment also passed once with `-race -short` and `parallel-utilization` at 0.000001. |
| A simulated executor lagged by at most 16 task latencies, although the design allows any lag. | The fault `executor_stall`. |
| No mutant covered the boundary between the threads. | [Nine mutants](mutation-run.md#the-split-into-three-threads). |

The lock table's property test had once failed because it compared printed pointers, and that output was reported to have a differing escrow bound too.
The output was not kept. 900,000 cases passed at 82df664. With the pointers printed again, each of three failures differed only in them. One possible
misreading: the test prints a ceiling as its complement, so `high:3` appears beside `ceilings=map[-4:1]`. That explanation is a guess.

## Views on real processes

| option | outcome |
| --- | --- |
| Reuse the simulator's checker | Not built. It needs one counter over all events and the logged timestamp of every unknown outcome. Separate machines have neither. |
| Return views in replies | Not built. An orphan's reply is what never arrives. |
| List-append records for each probe, views in a file of the node | Chosen. The final lists are the serial order, so the check needs no timestamp and no shared clock. |

The first probes passed everywhere and proved little. Builds with one safety clause removed showed that. Each ran once for 60 s, with 6 sites, 30 probes a
second and 23 kills, pauses and partitions:

| removed | first probes | probes that read late |
| --- | --- | --- |
| A callee's quiesce check | cleanup violations | view and cleanup violations |
| Phase 1 of a revoke | missed | view violations |
| Lock expiry | 1 cleanup violation | missed; then caught, as a lock that never went, once faults lasted up to 10 s |
| The revocation check in the fence | missed | missed |
| The lease | missed | missed |
| The shortcut's guard on views | missed | missed |

- An orphan that reads at once takes a lock that its root does not know. That lock blocks the writer, so the anomaly cannot form. Now the root reads first and
  the orphan sleeps.
- The client's answer is a poor time of abort, because a root may reply only after its calls are quiesced. The root now records its own end. With both changes,
  the longest orphan of the same seed went from 0.00 s to 1.97 s.
- The second writer's retries postponed the lock test past the end of most faults. A third of the probes now have no second writer.

## Commits without a timestamp

Up to 0.9% of a fault run's commits lose their acknowledgement. A timestamp from the nodes would need a hook that other scenarios and `--url` lack. An exact search
is exponential in the commits that share a record. The checker narrows intervals to a fixed point instead, and then misses only anomalies that need several
such commits at once. Neither alternative was built.

## Power loss

The emulated power loss keeps direct I/O, which the log uses, so the first run could not have shown a missing sync. Later runs used a buffered log. As a
control, a buffered log without `fdatasync` gave 2,498 discrepancies after one power loss of all nodes.

## Speed

A million operations take 27.0 and 32.9 s on 4 cores, and 99.8 s on one, of which JSON takes 37 s, the lookup of record names 31 s and the checks 10 s.
Wrong guess: one encoded string as the map's key, in place of a struct of three strings, would save cache misses. It took 34.7 to 37.6 s, not timed alternately,
and was dropped.

## Reading the libraries

- Wrong guess: `pebble.Open` has no visible sync of the manifest that it reads, and deletes obsolete tables, so a kill and then a power loss would lose tables. A test
  of that sequence passed without the fix, because `Open` flushes and writes a new manifest first. The fix was dropped and the test stays.
- Pebble takes a damaged manifest record for the end of the file. `corrupt-checkpoint` now damages manifests too.
- A restarted node answers snapshots once it has heard any one peer. With an old disk and a peer whose clock is behind, a quote without `minTimestamp` could miss a
  commit that the node acknowledged before its restart. This came from reading; no run produced it. It is bug 11 of [simulator-findings.md](simulator-findings.md), now fixed.

## Runs up to 0.1.0

No run had a violation.

| run | variant | faults | commits (without timestamp) | quotes | rejections | views (in failed transactions) | refused operations | lock tests (in doubt) | longest orphan |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One machine | `hybrid` | 111 | 61,733 (109) | 54,988 | 1,343 | 394,198 (101,906) | 10,349 | 2,235 (1) | 2.48 s |
| | `eager` | 111 | 60,015 (209) | 54,238 | 1,268 | 391,285 (98,021) | 10,394 | 1,734 (3) | 1.45 s |
| | `lazy` | 117 | 60,645 (160) | 53,378 | 1,319 | 389,717 (98,710) | 9,972 | no bound | 2.71 s |
| One machine, three threads a node | `hybrid` | 118 | 58,224 (111) | 54,077 | 1,231 | 391,127 (101,104) | 10,033 | 1,772 (4) | 1.89 s |
| | `eager` | 107 | 58,103 (234) | 52,881 | 1,152 | 378,762 (99,435) | 9,777 | 1,440 (3) | 0.20 s |
| | `lazy` | 113 | 61,063 (222) | 55,516 | 1,193 | 390,639 (98,686) | 10,107 | no bound | 0.45 s |
| Separate machines, random | `hybrid` | 21 | 156,110 (68) | 143,655 | 2,777 | 704,661 (225,317) | 16,208 | 4,099 (8) | 1.30 s |
| Separate machines, fixed | `hybrid` | 13 | 80,579 (55) | 74,850 | 1,835 | 215,229 (53,559) | 5,110 | 1,955 (0) | |
| | `eager` | 13 | 80,664 (91) | 75,205 | 1,754 | 213,353 (51,873) | 5,444 | 1,940 (0) | |
| | `lazy` | 13 | 80,844 (60) | 75,072 | 1,852 | 212,416 (50,381) | 5,157 | no bound | |

- **One machine:** `test/faults/run 5m` at commit 8cfddb0 on a shared 32-core AMD EPYC virtual machine. Of its views, 597 were of activities that ran after their
  root had ended, and 16 windows were unchecked. Its service test ran 20,885 rounds under 115 faults.
- **Three threads a node:** `GOMAXPROCS=3 test/faults/run 5m --tuning parallel-utilization=0.001` at commit 6d5e4e6 on the same machine, with 545 such views
  and 28 unchecked windows.
- **Separate machines,** before commit 15f2848: seven 2-core AMD EPYC virtual machines, 20 ms apart, with `bench --url URL --scenario faults --faults none` on one. The random run
  had 800 bookings a second for 230 s, and the fixed ones 500 for 150 s. Together they had 13 power losses of one node, 11 of all nodes, 23 partitions, 10
  wall-clock steps of 4 s or an hour, and 3 periods of packet loss. The fixed runs used probes that read earlier, which find fewer view anomalies.
- The power loss dropped unsynced writes but kept direct I/O, so all runs but the fixed `hybrid` one used a build with a buffered log. With the log's sync
  removed as well, one power loss of all nodes lost acknowledged bookings, and the checker reported it.
- **40 sites on 20 machines,** at commit ed39fae, with the unmodified log and parallel executors: 415,455 commits and 114,766 views had no violation. The faults were
  a power loss of 2 nodes and one of 32, a partition of 4 and a pause of 2.

## Runs before cluster version 4

These runs precede the release with cluster version 4. None reported a violation, so they missed the bugs that were found since. Each had 6 sites of one node.

| run | variant | faults | commits (without timestamp) | quotes | rejections | views (in failed transactions) | refused operations | lock tests (in doubt) | longest orphan |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One machine | `hybrid` | 35 | 29,778 (45) | 45,127 | 2,357 | 157,697 (42,929) | 4,627 | 835 (2) | 0.28 s |
| | `eager` | 38 | 32,368 (48) | 51,398 | 2,422 | 164,194 (40,488) | 4,978 | 871 (0) | 1.54 s |
| | `lazy` | 37 | 31,090 (38) | 47,827 | 2,337 | 159,367 (39,362) | 4,815 | no bound | 0.17 s |
| Separate machines | `hybrid` | 8 | 157,210 (90) | 274,810 | 6,619 | 282,314 (60,706) | 7,902 | 3,163 (0) | |

- **One machine:** `test/faults/run 2m` at commit c922f49 on a shared 32-core AMD EPYC virtual machine. Of its views, 175 were of activities that ran after their
  root had ended, and 8 windows were unchecked. Its service test, at c56acb6, ran 3,661 rounds under 44 faults.
- **Separate machines,** at c922f49: six 2-core AMD EPYC virtual machines, with `bench --url URL --scenario faults --faults none --rate 600 --duration 230s` on a seventh.
  All nodes lost power seven times, and one stayed off for 108 s, so that it was replaced. No file was then taken for damaged.
- **Forty machines,** at bb82249: all lost power twice during `mix` at 40,000 a second, and the final state agreed with every acknowledged booking.
- The power loss drops unsynced writes but keeps direct I/O, so it tests the store more strictly than the log.
  The previous section has runs of 0.1.0 with a buffered log, with wrong wall clocks, and on 40 sites.
- The checker takes 27 to 33 s for a million operations of 40-site `mix` on 4 cores, and 100 s on one. With the history's generator, it needs 4 GB:
  `go test ./internal/verify -run '^$' -bench Million -benchtime 1x`.

An [application outside the repository](third-independent-check.md) combined the feed, `CallFirst`, ranges, timers, archives and restores under faults, with a checker of its own.
Its eight runs had no loss and no wrong view.

Fault runs miss narrow races: a one-minute run caught three of six removed safety clauses. The [scripted hazards](../docs/internals/hazards.md) cover those races.
