# Balancing by measured load

## Problem

Splits, added coordinators and replica moves existed only as commands. An added node stayed empty, and `rebalance` counted replicas without measuring them.
The target: a saturated site with one shard gets three more machines, and reaches 2.5 times its rate within 5 minutes, unaided.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Where do loads travel? | In the health section of every frame, in the relay planner's probes, or in the status that nodes already serve. | The status. It adds nothing to the engine's loop or to a peer format, and `status` shows what the planner sees. It costs one request for each node in 5 s. |
| Who plans? | The leader of the site's first coordinator, or the first node that answers. | The first node. See the wrong guesses. |
| Who averages? | The shard's leader, or the planner. | The planner. An overloaded shard changes its leader, and each leader's counters start again. The load of a shard that another site leads counts at its first replica. |
| Who decides where leaders go? | The planner hands over too, or it only changes placements. | Placements only. Package `placement` reacts in seconds among a shard's three replicas, and the planner in minutes among a site's machines. |
| What does a replica cost? | Its executor's time, or its share of the machine's. | Its share of the machine's, but at most 2.5 times its executor's time. The executor alone misses the loop and the kernel. Without the bound, an idle shard beside a relay or another process would look expensive. A follower counts as a quarter of its leader, which is the weight of `topology split`, and is not measured. |
| Split on the same node? | | No. It would gain on a large node, but shards never merge, and a cluster of single-node sites must not change at peak. |

The thresholds are those of the design, and were not tuned. One rule prevents flapping: the target must end 15 points below where the source is now, so the reverse move has no gain.
`TestOperationsConverge` checks that for 2,000 random sites. The rule fails for load or lateness that follows a group, so each move also doubles the time until the next.

## Wrong guesses

- **A coordinator's leader is a free election of the planner.** In simulated time, with three times the load that the shard could serve, the saturated node lost that leadership every one to two minutes.
  Each new planner waited for 60 s, and the site had one finished split after 4 minutes. On the first answering node, the planner makes one every 42 s.
- **A node that is not ready has an outage.** It is also not ready during each handover. Two successive surveys must now show it.
- **The machine's idle time can be shared out by the number of usable cores.** A saturated node on one pinned core of an idle machine then looks idle. The meter now sums the cores of the affinity mask.
- **One slot a booking saturates a core.** On real processes, 49,000 such bookings a second used 9% of a core in the shard's executor, and the planner rightly did nothing for 4 minutes.
  The benchmark now books 32 voyages of the site.

## Defects from the independent check

[The check](independent-check-of-balancing.md) found three. Each fix has a test on the fake cluster, and none was run on real processes.

| defect | fix | rejected option |
| --- | --- | --- |
| The planner could undo an operator's move in its next survey. | It compares each group's placement between steps, which is now its only record of moves. The 5 minutes also start again while a group differs from its placement, because a copy can take longer. | A time in the descriptor would survive the planner, but changes a stored format for a hint. |
| A move whose empty target failed stayed `running`, without a wait reason. | The silent target is the wait reason. After 60 s the planner requests the previous placement, which counts as a further move. | Ending only the record leaves the group off its placement, so that it can neither move nor split. |
| An operation that was always refused blocked less urgent ones. | Its kind and group are excluded until another operation starts, or until no other would gain. | A fixed delay would also postpone a split that an overload refused once. |

If the planner restarts, or an outage ends the record, before the 60 s have passed, the move is not undone. The planner then continues with the other groups.

## Measurements

In simulated time (`TestSaturatedSiteGrowsUnaided`), 30 clients saturate a shard that serves 80 calls a second. Three nodes are added at 22 s.
The splits start at 85, 128 and 169 s, and the rate rises from 80/s to 265/s, which the clients limit. No transaction fails, and 8 holds of 200 s commit.

An open load of three times the capacity lost those holds before any node was added. With 8 ms for each simulated call, the backlog exceeded the 3 s deadline.
That explanation was incomplete. The loss is the known issue `overload-aborts-renewed-holds`, which misses T5, and `TestRenewedHoldSurvivesOverloadOfSlowShard` reproduced it with one hold and 8 seeds. [It has been fixed since](holds-in-overload.md).

| variant | seeds that lose the hold |
| --- | --- |
| Capacity 80 calls a second, load 40 | 0 |
| Capacity 80, load 240 | 7 |
| The same with `IsPlacementFixed` | 0 |
| The same with `destinationBurst` 48 instead of 4,096 | 2 |
| Capacity 800, load 2,400 | 0 |

In two traced seeds, the burst of the idle window admitted about 90 calls, or 1.1 s of work, before the window closed. The backlog alone thus stays below the deadline.
The shard's leadership then moved to the second node and on to the third, each after about 1 s. A new leader starts with an empty window and no delay estimate, and got a backlog of its own.
All 7 holds expired at the quiesce time of about 3.8 s, so no extension round took effect after the load began, just before 1 s. Which step drops or delays those rounds was not traced.
Either change also saved the 8 holds of the balancing fixture, for one seed. There, 1.5 times the capacity with clients that retry every refusal lost them too, when the shard's leader stepped down.
The likely fix is to hand over no shard whose own load makes its node slow. A smaller burst is not enough.

On real processes (`benchmarks/growth -duration 225s`, one run on 32 quiet cores), the splits started about 66, 118 and 158 s after the addition. The rate rose from 14,053/s to 27,998/s,
which misses 2.5 times. No booking failed and no hold was lost. The 2,000 closed-loop workers were too few: a booking takes about 60 ms without a queue, so they cannot exceed 33,000/s.
With `-workers 4000`, also one run, the rate rose from 14,119/s to 47,048/s and 46,638/s in the last two intervals before 210 s, or 3.3 times. None of 6 million bookings failed, and no hold was lost.
The rate fell from 41,714/s to 25,699/s between the second and the third split, and to 29,281/s once after it. The cause is unknown.

On four cores of a machine with a load average of 290, the planner started no operation, and overload failed 9,274 of 160,714 bookings. All 100 holds were lost. No core was idle there.
