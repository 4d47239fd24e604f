# A few requests took over 3 s after a kill at the peak rate

## Found

In every model-labelled `site-outage` on [forty machines](release-runs-on-forty-machines.md#faults) at 60,000 bookings a second. The slowest request took 3.5 to 3.7 s, and some failed with `conflict`.

## Cause

The nodes' logs of one such run show that the dead coordinator's locks went within 1.2 s. But 2.4 to 3.2 s after the kill, 22 shards reported in-doubt intents of coordinators that were alive.
A cancel's retry had waited for its own earlier attempt, and quotes met the same intents on popular voyages.

Those transactions had aborted with a lost call that could run a procedure: a cancel, or a booking with a second berth. Such a call needs a [revocation](../docs/internals/protocol.md#f6-revocations), and a cluster issued at most 1,024.
The others kept their locks until their deadlines. [An earlier entry](slowest-request-of-an-outage.md#wrong-guess) had extrapolated that.

`loadbench -sites 40 -cores 0 -workload uneven -no-exhausted-records -records-per-site 2000 -rate 6000 -warm-up 500ms -fault-start 500ms -duration 2s -fault kill` has a tenth of the rate, with seed 1.
It revokes 78 bookings and 41 cancels, so the peak needs about 1,200.

| limit, for a tenth of the rate | slowest booking, ms | slowest cancel, ms |
| --- | --- | --- |
| 102, a tenth of the old one | 3,174 | 3,068 |
| Above the 119 that the run needs | 1,249 | 795 |

## Fix

Without relays the limit is 4,096, like that on cancelled calls. That covers about 200,000 bookings a second. The rule is unchanged, and a revocation is issued only if its transaction blocks another, so the bytes follow the load.
`TestRevocationEvictedAtCap` now stalls 4,200 transactions, and requires that 4,096 are revoked.

In one later `site-outage` on forty machines, the slowest request took 1.54 s, and 1 of 2.0 million bookings failed. That build had other changes too, and the killed node had offloaded its transactions.

## What remains

With relays each coordinator keeps its [small share](hop-batches.md#revocations-after-an-outage), so such requests still take 3 s there.
