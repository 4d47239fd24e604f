# Bounded work

## Problem

In 0.1.0, valid requests stopped nodes. A commit of 600,000 deletions stalled its shard's leader past the election timeout, and each successor then stalled
while it restored the locks from the store. Writes that waited for a lock skipped the byte limit, so that one entry could exceed a frame. A fan-out with 100 results
of 1 MiB reset its link on every attempt. Bursts of large quotes, and spinning procedures, caused elections.

The figures below are single runs on a shared 32-core virtual machine at load averages of 20 to 125, with two processors a node. They show causes, not speeds.

## Large transactions

| option | verdict |
| --- | --- |
| A limit of some thousand locks | Not built. It breaks documented programs, and 4,096 commits of 1,000 locks in one message stall just as long. |
| Log the decision at the shard, and install a record when someone touches it | Not built. Every access would search the unfinished commits. |
| **Treat unfinished work as a late message** | Chosen. The protocol already tolerates any delay of a fact, a release or a commit, so it needs no new state in recovery. |

An abort is the exception: its end is logged at once and its locks drain afterwards, because a transaction may lose all its locks and take new ones under the same ID.
The simulator draws budgets of 1 to 5 locks in three seeds of five, so that its small transactions take these paths.

`BenchmarkLargeTransaction` has a million locks. The longest step was 9 ms for the vote and 12 ms for the commit. The restoration took 3 s in all, and one of its steps
272 ms, which we attribute to the collector.

Two guesses were wrong. A sweep did not replace the index of subtrees: without it, 4,096 failed children never finished within their deadline, so the index is now built in
parts. And an access that refreshed its own lock on every attempt woke its own wait for ever, which the simulator found as a hang.

## The log

Commit and vote timestamps, and a record for each delta, add bytes. Release times and votes in units of 1 ms, relative to one base in each entry, pay for them.
A repeated delta refers to the counter's first in the entry, so replicas still store a hot counter once. `BenchmarkDataPath` logs 83.9 bytes a call, and 86.0 in 0.1.0,
at 4,155 against 4,193 ns.

## Bulk messages

| step | result |
| --- | --- |
| Count the transport's queue exactly | Not built: 200 results would still overflow it. |
| A backlog in the link, with payloads above 64 KiB by reference | 100 results of 4 MiB took one attempt. 4,096 of 60 KB took 25, with 38 elections, because one step copied them all. |
| **By reference above 1 KiB** | One attempt each, and no election. |

A batch of 4,096 reads of 1 MiB still took nodes with `GOMEMLIMIT=1GiB` to 1.5 GB. With reads paced by their size, and the limits on a backlog and on a caller's
outputs derived from the node's memory, it is refused in 0.7 s at a peak of 0.8 GB.

A limit on all unfinished children at first made 200 fan-outs of 4,096 calls run without an end, presumably because each got some of its children. It now refuses a fan-out only as it becomes wide.

## Large quotes and spinning procedures

Go has no priorities, so the loop waits 10 ms for each runnable goroutine. Four bursts of 100 to 1,000 quotes with 5,000 entries caused 12 elections and a peak of 2.3 GiB.
With a charge for the decoded form, and turns in the codec, they caused none, with 0.7 GiB. 87 of each burst run and the others are refused. We did not measure the two changes apart.

For spinning procedures, a cap on running tasks would let a few of them starve all others. The node instead adds a processor for each, so that the kernel schedules
them. 50 such procedures caused no election, and the longest unrelated write took 379 ms. The first version also took
tasks that queued for their mutex on a slow machine for spinning ones, so it now waits for more than four a processor in two samples.

## Open transactions

500,000 at one coordinator, the former limit, did not hold: in every run more than half of them expired although their client was renewing them. Renewals in steps of 8,192
handles did not change that. The default is now 200,000.

## Elections without a fault

`test/limits -full` then ran on idle virtual machines with 3 or 6 cores for all four nodes and the client, with a temporary dump of all stacks whenever a loop was 110 ms late.

| case | cause in the stacks | change | fault-free runs with an election |
| --- | --- | --- | --- |
| 200 fan-outs of 4,096 calls | The loop waited up to 850 ms for the executor's mutex behind every task, and 290 ms for a processor. | Tasks queue on a second mutex, and none starts while the loop is 20 ms late. | 5 of 6 before, 0 of 12 after |
| A million locks | One step touched fresh memory: the growth of a write set's index, or a checkpoint's start. These machines first touched memory at 180 MB/s. | None | 3 of 8 on fresh machines, 0 of 10 after their memory was touched once |

We had guessed that a checkpoint's copy was itself too long. We did not measure the two changes for fan-outs apart.

With 200,000 open transactions, a full extension round took a step of 145 ms, and transactions expired in 3 of 4 runs on 3 cores. Rounds and step-downs now run in steps.
Parts of a round as separate messages were not built, because one frame would have carried them all into one step.
Renewals also took 28% of the coordinator's processor time, in the random order of the client's map, and had four times the timers' budget in each step. The client now keeps the order of `Begin`,
and a step renews 1,024 handles. With all of that, transactions still expired after a failover in 4 of 8 runs on 3 cores, and in one of those also without it.

## The whole test

On three fresh machines of 8 cores, `test/limits -full` then failed three times: twice with extra elections in the million locks' failover, and once both with expired
transactions among 200,000 and with elections under 4 MiB inputs. Three changes followed. A large index consists of 64 tables that grow at different counts. A checkpoint refers to long
lists of locks, where it had copied them twice. The default of open transactions is 150,000.

Moving an index's slots gradually into one larger table was not built: the first few insertions would touch all of its huge pages, which is the cost.

The million locks then passed on three fresh machines of three, and the whole test on five of five, each of which had run one case before. We did not measure the changes apart, nor their
cost to `mix`. Nothing was changed for the 4 MiB inputs.

## What remains

- A checkpoint starts on the loop and copies the locks of a shard's small transactions.
- An acknowledgement of a round lists every member with callees, and a shard's change of leader visits each transaction once.
- The loop handles an executor's whole backlog once that is 200 ms old.
- 256 clients that repeat inputs of 4 MiB caused elections in 3 of 9 runs, and 300 of the largest quotes in 3 of 12, both with two processors a node.
- Small calls wait behind a link's backlog, and a relay has no window for the frames that it forwards.
