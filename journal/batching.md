# When to send, propose and sync

## Problem

A frame costs 37 µs at both ends together, and a sync 100 to 400 µs, whatever they carry. One disk under 40 nodes completes about 16,000
syncs a second. So everything must wait for a batch, and a booking passes through six such waits in series: the call's frame, the shard's
proposal, its follower's sync, the reply's frame, the coordinator's proposal and its follower's sync. A berth fallback adds four more. The round
trips alone take about 100 ms of the 250 ms limit.

## Syncs

| option | result |
| --- | --- |
| Sync as fast as the disk answers | 40 loaded nodes saturate one disk. Never run end to end. |
| A token bucket, one sync per 4 ms (until 2568c9e) | It delayed the appends that commits waited for, and still spent most syncs on those that none did. |
| Sync at once for an append that a commit waits for, otherwise every 12.5 ms; propose for all of a node's groups together (9ce8b5b, chosen) | Below. |

A leader's own copy has a whole round trip in which to become durable, and the farther follower's copy is not needed for the quorum. Only
the nearest follower's sync is on the critical path. Joint proposals put a node's shard and coordinator entries into one frame, and so into one of those syncs.

40 sites on a quiet 32-core machine, commits alternated, three runs each, booking p99 in ms:

| workload | 2568c9e | 9ce8b5b |
| --- | --- | --- |
| `mix`, 5,000 a second | 425, 230, 215 | 211, 216, 204 |
| `plain`, 20,000 a second, proposals every 10 ms | 502, 286, 282 | 252, 236, 235 |

The two changes are in one commit, and were not timed apart.

## Frames

| option | result |
| --- | --- |
| Every 10 ms to every peer | 156,000 frames a second cost 5.9 cores (`transport.md`), and a single booking on an idle cluster waits for nothing. |
| No wait while a node sends under 500 frames a second; under load, 10 ms to the farthest site and up to 30 ms to nearer ones (5411293, chosen) | A fan-out waits for its farthest site, so a near call has slack. An idle booking takes its largest round trip plus 28 ms. |
| 16 ms to the farthest site | In single runs on a busy machine, the CPU saved was within the noise and the latency rose. Dropped. |

Loop ticks of 1 and 3 ms, in place of 2, gave no gain beyond the noise at peak load either. `node-runtime.md` has the sweep at low load.

## Wrong guesses

- We expected the rate of syncs to matter. Which syncs wait mattered more.
- We expected a kernel timer (`timerfd`, 8faeb1c) to shorten the loop's sleeps, which the Go runtime rounds to milliseconds. In two
  alternated pairs of runs it was worse: p99 301 and 353 ms against 264 and 310, and 0.65 and 0.67 ms of CPU a booking against 0.58 and 0.61.

## Frames at commits, and nested calls

A shard's replies appear together, when their entry commits, and then waited for a frame timer with an unrelated phase. A berth fallback waited for three more frames.
661b10e moves each frame to the nearest commit, and sends up to 400 frames a second early for nested calls. 16 sites on a shared machine, 6,000 a second, runs of 8 s:

| option | p50, ms | p99, ms |
| --- | --- | --- |
| Neither | 141, 141 | 192, 185 |
| Frames at commits | 137 | 183 |
| Nested calls at once | 138 | 173 |
| Both | 137, 136 | 173, 173 |

## Hedged appends

With one urgent follower, a booking depends on twice as many machines as it has sites. 7bd78a5 makes both followers urgent on nodes with several processors. It pays for
those frames by adding half of a near peer's slack to its interval, in place of a quarter. One pair of runs on 20 machines at 63,000 a second gave a p99 of 304 ms before and
290 after, with the same median. That is within the noise, and the two changes were not timed apart.
