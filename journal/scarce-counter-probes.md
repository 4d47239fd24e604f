# Probes and intakes for sold-out records

[Late epochs](late-epochs.md) has since changed the times and several rules of this schedule.

## Problem

On [forty machines](forty-machines-with-placement.md), `uneven` had a booking p99 of 761 to 888 ms with its exhausted records, and about 347 without.
Requests for those records had a p99 of 2.3 to 4.0 s, and 15 to 27% failed. Rejections must stay exact, so the stock must really run out between refunds.

## Where the time went

| cause | evidence |
| --- | --- |
| Every doomed request waited at the busiest shard | In a profile of `BenchmarkScarceCounters/uneven`, the lock table's `Advance` and `Try` took 2.9 s for 86,000 requests, or 33 µs each. A call with slots took 6 µs. At 14,400 requests a second that is half an executor on that host. |
| It also ran its whole fan-out | Nine in ten are rejected, so a fifth of all calls were useless, and held other stock while they waited. |
| A cycle has three phases, and an epoch had time for two | Refunds commit, holders commit, and failures release their locks. Each takes a round at the slowest machine. So counters skipped epochs even without pauses, and cancels had a p99 of 0.8 to 1.0 s. With pauses they skipped three in four. |
| Timeouts were retried | A wait ended after 1.5 s, and the client sent the request again. |
| Admission refused these requests first | At 20 ms of queueing, which uneven machines often have. |
| Slow cancels ignored the epochs | Only coordinators heard of scarcity, so a cancel that a shard executor sent never carried its delay. Found by reading. |

`loadbench` had no cost for a wait. It now has `-wait-cost`. At a twentieth of the peak rate with ten times the costs, it shows the same pattern as the real machines.

## Models

The first model has no pauses. Cells are the worse booking p99 / cancel p99 in ms / refusals, over two seeds.

| design | `uneven` | 2% take 800 ms longer | 44% take 250 ms longer | lock-seconds a second elsewhere |
| --- | --- | --- | --- | --- |
| Epochs of 350 ms | 502 / 563 / 0 | 3,221 / 1,000 / 65% | 2,327 / 903 / 0 | 50,000 |
| Grant last: tickets, withdrawal, a ready message and a timeout | 486 / 731 / 0 | 704 / 1,298 / 0.5% | 691 / 964 / 0 | 44,000 |
| Only its tickets, withdrawal and timeout | 486 / 561 / 0 | 1,076 / 1,003 / 86% | 1,080 / 562 / 87% | 38,000 |

Neither takes any work from the busy shard: both keep one waiter there for each request, and add messages. So neither was built. What remained of them is the
ticket, the timeout, and the order of the grant, which a coordinator gets without a message by sending that call last.

A second model adds the pauses of uneven machines, the locks of failures, and probes. It runs 15% of the peak rate, for three seeds. Neither model is in the repository.

| design | no pauses | half the measured pauses | all of them | fan-outs |
| --- | --- | --- | --- | --- |
| Epochs of 350 ms | 668 / 684 | 684 / 1,124 | 1,011 / 1,190 | 100% |
| The same with probes, and contenders for 4 times the supply (two seeds) | 767 / 675 | 769 / 1,068 | 875 / 1,125 | 49% |
| Epochs of 500 ms that are postponed, not skipped (two seeds) | 536 / 828 | 951 / 1,229 | 1,000 / 1,323; 6% refused | 49% |
| Epochs of 700 ms with an intake of 250 ms | 627 / 774 | 777 / 879 | 808 / 881 | 54% |
| **An intake of 300 ms, and contenders for twice the supply, drawn during it** | 681 / 722 | 776 / 792 | 842 / 884 | 36% |
| The same with 1.5 times the supply | 690 / 723 | 912 / 854 | 929 / 947 | 32% |

An intake moves the wait from the cancels, which have two rounds of their own, to the bookings. Its end is common to all counters, so each may begin it when it is ready.

| rejected | why |
| --- | --- |
| Keeping contenders for the next intake | It saves no more fan-outs than drawing them during the intake, and adds 80 ms to the median. |
| A bound that the shard publishes until a time | It needs no release, but a handover and a split would have to carry it. A probe's lock is an ordinary one. |
| A failure without a lock | It would remove the third phase, but the transaction would no longer be serializable at its timestamp. |
| Joining a probe that has been sent | Its reply may be older than the request, at a coordinator whose clock stands still. `test/model` has the trace. |

## The first build

`loadbench -sites 12 -workload uneven -rate 3000 -duration 16s`, seed 1. The busy runs add `-message-cost 30us -call-cost 60us -wait-cost 250us`. Each includes both sell-outs.

| run | other bookings: p99 | exhausted bookings: p99, failed | their cancels: p99 |
| --- | --- | --- | --- |
| Busy, half the pauses, before | 318 | 2,259; 3.4% | 2,122 |
| The same, after | 283 | 786; 0 | 810 |
| The same without exhausted records | 291 | | |

On real processes, `fencetx bench --rate 25000` with 40 sites on one 32-core machine, three alternating pairs, all verified. The first run before is void.
`sell-out` was not used for any choice. Its report counts all bookings together.

| | before | a09c3db9 |
| --- | --- | --- |
| `uneven`, 30 s: other bookings' p99 | 5,001; 331; 277 | 229; 183; 191 |
| Quotes' p99 | 5,001; 321; 269 | 239; 204; 211 |
| Exhausted bookings' p99 | 5,001; 1,634; 1,718 | 1,229; 1,235; 1,230 |
| Those that failed | 15.9%; 1.5%; 4.1% | **13.0%; 5.8%; 14.1%** |
| Node CPU, ms a booking | 0.92; 0.83; 0.76 | 0.77; 0.69; 0.71 |
| The busiest shard executor | 36%; 32%; 29% | 25%; 20%; 22% |
| `sell-out`, 12 s: bookings' p99 | 1,616; 1,614; 1,613 | 745; 944; 1,002 |
| Those that failed | 2.8%; 4.1%; 4.2% | 0; 0.43%; 0.87% |

So the other requests were free, but far more of the exhausted ones were refused than the models had said.

## Short intakes

A temporary log gave, for each epoch, the start of the intake and the end of the last increase and decrease. The voyage that keeps a few slots was postponed to the limit in
nearly every epoch. Its cancels were pending at the other two counters meanwhile, so one late epoch made the next seven late. The models had no such permanent leftover.

One run each on real processes, with an earlier sell-out:

| intake, ms | longest postponement, ms | refunds last | exhausted bookings' p99; refused | their cancels' p99 |
| --- | --- | --- | --- | --- |
| 300 (void) | 250 | no | 1,468; 5.5% | 1,491 |
| 250 | 250 | yes | 1,213; 7.4% | 1,173 |
| 250 | 120 | yes | 1,020; 4.0% | 1,012 |
| 250 | 120 | no | 1,022; 5.7% | 1,899 |
| 150 | 120 | yes | 1,017; 2.8% | 1,090 |
| 150 | 250 | yes | 1,093; 2.7% | 1,191 |

Sending refunds last had first been rejected, because it adds a round to these cancels. But real cancels do wait for other locks, and in the model it cuts the refusals from 14 to 0.5% if 2% are slow.
It costs every cancel one more call at each berth's shard, because a refund inside a procedure cannot be recognized.

Then a counter stopped postponing for stock that it also had left an epoch earlier. In `loadbench` at 9,000 a second on 12 sites, one run each:

| intake; postponement | exhausted bookings' p99; refused | their cancels' p99 |
| --- | --- | --- |
| 230; 150 | 1,112; 6.7% | 1,109 |
| 180; 150 | 707; 0 | 892 |
| 230; 60 | 745; 0 | 877 |
| 180; 60 | 730; 0.09% | 949 |

The intake is now 210 ms, and the postponement at most 70. On real processes, `uneven` at 25,000 a second for 25 s, three alternating pairs, all verified.
The first run of the first build is void. These changes were not timed one by one.

| | the first build | now |
| --- | --- | --- |
| Other bookings' p99 | 938; 188; 193 | 194; 189; 189 |
| Requests for exhausted records: p99 | 1,790; 921; 1,190 | 917; 1,016; 1,014 |
| Their system aborts | 13.5%; 0.28%; 5.6% | 0.66%; 2.0%; 1.4% |
| Their cancels' p99 | 2,038; 987; 1,437 | 917; 980; 948 |

So the limit of 1 s and 1% holds in one run of three. The account is exhausted for only 15 s of such a run, so both first sell-outs weigh more than in a long one. How much they contribute was not measured.

With three times the rate for four voyages (`loadbench -few-voyages`, the busy costs), 90.7% of the other bookings got an answer before and 89.8% with the first build.
With a third higher costs, only 68.6% did before. Those voyages have ample stock, so that is the work of admission, which has not changed.

## The resulting schedule

None of these rules concerns safety.

| rule | detail |
| --- | --- |
| Withdrawal | Each activity that learns of a required failure tells its running calls, whose required operations stop waiting. The later waits of a sequence then share the timeout of its first. |
| Reservation | A decrease does not pass an older one that the pending increases would serve. |
| Holds | A one-shot decrease waits beside the decreases of open interactive transactions, until only those can decide it. It is then a conflict. An increase waits beside them for the failures of one-shot transactions. |
| Scarcity | A counter is scarce for 3 epochs once its queue has a required decrease and 16 waiters, such a queue has met 3 increases, 64 failures lock it, or a probe arrives. Only the increases make it defer increases. |
| Epochs | An epoch is 700 ms of the fence clock, or 7/30 of a shorter deadline. Its first 210 ms are its *intake*. The counter runs out in the rest. |
| Deferral | A one-shot increase waits for the first intake that ends after its call was sent, and at least 117 ms after its transaction's age. So all shards select the same epoch. |
| Increases last | A batch sends its increases of such a counter after its other calls have replied, so that none stays pending while its transaction waits elsewhere. |
| Postponement | An intake begins up to 70 ms late while waiters of the previous epoch remain, unless the increases outnumber them or the stock was also left in that epoch. Its end does not move. |
| Timeout | A required decrease waits for a scarce counter for 1 s. It is then a conflict with the reason `oversubscribed`. |
| Reports | In each epoch, the shard tells each calling node its *contender ratio*: the share of the decreases that asks for about twice the supply. Below 1, the counter is *oversubscribed*. The ratio is 1 for fewer than about 32 decreases an epoch. |
| Contenders | A coordinator draws that share of the batches that need the counter, first from those that arrive during an intake. They send their calls to scarce counters after their other calls have replied. The rest follow a probe. |
| Exempt batches | A retry, an interactive transaction, an alternative and a batch with `NoWait` send all their calls at once. |
| Rank | A batch counts as one epoch younger for each scarce counter that it needs beyond the first, and for a retry, up to three. A batch that needs two keeps its age if it arrives in the first two thirds of an intake. |
| Displacement | A holder that would get nothing in order of age is preempted after 30 ms, and its amount is reserved. Other holders are preempted only after an epoch. |

## Wrong guesses

- **A probe can wait until its timeout.** After another counter had rejected its followers, it kept postponing the intake of its own. It now ends with its last follower.
- **A postponement may last an epoch.** A counter's waiters can wait for another counter, whose refunds are deferred at the first. Three conditions in turn tried to exclude that
  cycle, and each left a case. A short bound replaced them.
- **Stock that a probe has found stays found.** Such a follower then waited only for its other counter, which never ran out. It now probes both until its verdict.
- **Bookings of several records can keep their age early in each intake.** With three records and pauses, that coupled the account to late voyages: 9.1% refused against 0.5%.
  It now applies only to two records. In `TestBookingOfTwoScarceVoyagesCommits`, both and one voyage commit 107 and 199 times, against 15 and 321 before.

## Limits

- A rejection still waits for the slowest refund and the slowest holder. A stall of 500 ms at their coordinator makes that epoch's requests `oversubscribed`.
- A probe fails only for its smallest amount, so one undecided slot delays all its followers. A probe that returned the bound would not.
- The first sell-out has no ratio and no ranks yet, so its requests take up to 1.5 s.
- Contenders hold other stock while they wait. They are about a third of the requests.
- A booking's fallback to a berth at another site is still a nested call from the first berth's shard. Claiming both at once needs a cheap way to drop a write at the commit: today a
  failed child moves the transaction's slots to the lock table at all its shards. By estimate it adds 4 to 7% of bytes to each booking with such a choice. It is not built, and [the nested call now costs little](rounds-in-sequence.md).
- Only the batches of one-shot roots follow probes. Holds, and procedures that run at a shard, wait there.
