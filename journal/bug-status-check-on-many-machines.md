# `status --check` often failed on hundreds of machines

## Found

In model-labelled [runs on 480 machines](runs-on-480-machines.md). All nodes answered and all groups served, but the check failed for up to 45 s after a load.

## Cause

Any slow node made the cluster degraded. Among 480 virtual machines, some host nearly always withholds a processor: of 179 logged episodes, 148 had the cause `processor`, 18 `disk`, 7 `overload` and 6 `network`.
A node also stays slow for 2 to 64 s after its last delay, so that its work does not return too early. The check counted that time too, and printed `current delay 0s`.

## Fix

The check asks whether requests wait for the node now. A slow processor counts if its node leads a group, or if a second voter of one of its groups has one too. A slow disk or network counts on any node, because it needs a repair.
No cause counts once its current delay is below 10 ms. `status` still lists every slow node, and the alert `FencetxNodeSlow` is unchanged.

| rejected option | reason |
| --- | --- |
| Tolerate a share of slow nodes | One slow leader delays 4% of the bookings on 480 machines, and two slow voters delay their group. |
| Count only shards' leaders | A coordinator stays on a slow node, and every fresh quote waits for its closed timestamp. |
| Count a node that has been slow for a minute | Some hosts withhold a processor for the whole run, and a short episode at a leader does harm. |

## A second cause

In a rehearsal on 48 machines, the check passed 8 s after an overload and failed again at 11 s: one shard was returning to its first replica, and so had no leader. `status` even printed the advice for a recovery.
If all nodes answer and at most 64 have a replica without a leader, the called node now asks those again after 300 ms. A group that still has none fails the check, as before, and `status` then takes that much longer.
`TestHandoverDuringTheGatherDegradesNoCluster` failed without that.

## Cost

The check no longer fails for a slow processor on a machine that has only followers. In a cluster with up to three machines a site, each machine leads a coordinator, so only the hold time changes there.

## Test

`TestSlowProcessorDegradesTheClusterOnlyWhileRequestsWaitForIt` in internal/admin. Four of its eight cases failed before the fix.
