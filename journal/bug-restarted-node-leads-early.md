# A restarted node led before it was ready

## Found

In a model-labelled [site outage on 40 machines](where-the-time-goes.md#a-failure-at-the-peak). The node's coordinator returned 1.4 s after its start and 3.6 s before it was ready, while it installed three snapshots.
Its admission limit then stayed between 31 and 150 for 20 s, and it refused 17,454 requests.

## Cause

A leader returns a group once the preferred replica of *that group* is current. A coordinator's short log is current long before the node's shards are.

## Fix

A Raft message has a flag while a voter on its sender knows a leader and has not yet recovered. The return to the preferred replica waits for that flag to clear, but at most for 100 election timeouts after the node's start.
Elections, drains and handovers from a slow node ignore the flag, so it costs no availability, and no safety rule reads it.

| rejected option | reason |
| --- | --- |
| Withhold the flag for eligibility | A leader that drains or is damaged would then have no successor. |
| Report the node as slow | That also changes the order of candidates, and after a full restart every node catches up. |

## Result

`loadbench -sites 8 -cores 3 -rate 9000 -kibibyte-cost 40us -workload uneven -no-exhausted-records -records-per-site 20000 -fault kill -fault-duration 12s -duration 22s -verify=false`, seeds 1 and 2:

| | before | after |
| --- | --- | --- |
| Booking p99, ms | 407, 409 | 370, 366 |
| Bookings over 200 ms | 9,233, 9,096 | 6,668, 6,262 |

The case on 40 machines was not repeated. The flag is part of cluster version 11.

## Test

`TestLeadershipReturnsOnceTheNodeHasCaughtUp` in internal/consensus. Both cases failed without the flag.
