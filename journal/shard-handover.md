# A handover that fails no call

## Problem

A leader refused calls, waited up to 200 ms for running ones, aborted the rest and ended its lease. Callers found the successor by polling, and it had no versions.
Moving a shard off a [slow machine](slow-machines.md) would therefore have been a small outage of its own.

## Result

Simulated: 6 sites, 10 ms to the nearest follower, 500 hot bookings and 500 hot quotes a second without retries, five handovers each.

| | longest time without a started call | booking p99 in that second | quote p99 | failed quotes |
| --- | --- | --- | --- | --- |
| No handover | | 159 to 180 ms | 212 to 224 ms | 0 |
| Before (2733430) | 170 to 230 ms | 260 to 346 ms | 245 to 275 ms, of those that succeeded | 172 |
| After | 56 to 62 ms | 162 to 233 ms | 261 to 280 ms | 0 |

The aim was one near round trip. It takes 3.5 and their syncs: the handover entry, the request to campaign, the votes and the successor's first entry.

## Options

Only the chosen ones were built. The costs of the others are reasoning.

| question | option | cost |
| --- | --- | --- |
| Versions | Followers keep them | Work for each write on two more machines, and a read of each replaced value |
| | The handover entry has the newest (chosen) | A scan of the cache, and up to 2 MiB. An older snapshot is repeated. |
| Lease | The successor commits its own | One more round trip and proposal round |
| | The next term continues it (chosen) | If that term's election fails, the next leader waits for up to 500 ms. |
| Running activities | Wait for them | One may wait for a transaction whose next call is refused. |
| | They call the successor (chosen) | A near round trip for each later operation. A long-running call still fails, because its own shard must log its callees. |
| Calls in flight | The old leader forwards them | A `Quiesce` would need the same path. |
| | The successor buffers early ones | A `Quiesce` could overtake a buffered call. |
| | Both refuse, and both announce the successor unasked (chosen) | One round trip from the caller, or two from a near one |
| Transfer | Ask for the campaign right behind the entry | It saves one near round trip, which the refused calls' wide one mostly hides. The leader could step down before its last replies. |

## Wrong guesses

- A test in which a half-executed sequence is refused and sent again passed with that mutant. Its first lock had never been logged, so the successor did not have it.
- `PrepareHandover` first made the executor finish its input, like every other change of leadership. On an overloaded leader the loop then runs the whole backlog. The
  step-down still does, though it only refuses those calls: with every message 14 times as costly, all three simulated runs also had another election.

## Evidence

Thirteen [mutants](../docs/internals/hazards.md#shard-handover) are caught. The simulator ran 1,450 seeds (from 4101000, 4102000 and 4104000) with 1,795 requested handovers and no failure.
