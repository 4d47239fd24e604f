# B133: a viewer caused elections, and callers got rights and reserves of others

**Found by** the model-labelled tester of the limits, mostly by reading.

## A viewer's requests

One HTTP/2 connection with a `viewer` token kept 3,500 requests open for 12 s, at three nodes on four cores with 200 renewed holds:

| method | elections before | holds lost before | after |
| --- | --- | --- | --- |
| `GetNodeStatus` | 58 | 200 | 0 and 0 |
| `ListTransactions` | 33 | 200 | 0 and 0 |
| `GetClusterStatus` | 41 | 200 | 0 and 0 |

The [first fix](bug-133-anonymous-readiness-stalls-engine.md) assumed that the engine's mutexes were the only cause. `GetNodeStatus` already shared its read, but each result woke thousands of handlers,
which encoded it ahead of the loop in the run queue. The lists of locks and transactions, the stage totals and the directory's status still took the mutexes directly.

Now 8 such requests of a token run at once, 256 wait, and the others get `overloaded`. Reads with parameters take turns in a `ReadPacer`, on which `SharedRead` is now built.

| option | verdict |
| --- | --- |
| One limit for the node | A client that reads slowly would block every operator. A gather also waits for its own node, so it could deadlock. |
| Wait without a bound | The waiting requests would fill `max-pending-bytes`, which applications need. |
| Refuse without a wait | A browser that loads the dashboard would get errors. |

Requests of nodes have no limit, and neither have those in a cluster without authentication, where every client may stop the cluster anyway.

## The other leads

| lead | fix | test |
| --- | --- | --- |
| A token with only `operator` could call `Begin`, and one with `backup` could call `Renew`. | Both need `application`. | `TestTokenHasOnlyItsPermissions/ViewerAndBackup` |
| Those tokens reached an application's catch-all handler with another method or an escaped slash in an exempt path. | An exemption requires the method and the escaped path. | The same |
| Every path that ended with `/Renew` or `/KeepAlive` took the renewals' reserve. | Only the two methods do, with the right `application`. | `TestOnlyRenewalsTakeTheirReserve` |
| Connect decompressed all of an anonymous health check, to report its size. | The decompressor ends at the limit. Refusing gzip would break a client that compresses every call. | `TestHealthCheckDecompressesOnlyItsLimit` |
| 1,024 idle connections took the peer port's handshakes for 5 s at a time. | When none is free, one without a ClientHello yields after 100 ms. An answered one stays, or a slow node would repeat its work for ever. | `TestIdleConnectionsExcludePeer` |
| A client's `age` exempted it from a shard's refusal at 55% of the memory. | The call has a flag, and such an age exempts nothing. | `TestClientAgeEvadesMemoryPressure` |

## Cost

An inspection waits for up to 100 ms after another. A retried interactive transaction loses the exemption even if it did begin before the pressure; the true time of `Begin` would lengthen every call.
Its calls have one more byte. The path of a booking has two more comparisons of strings.

**Tests** of the first part: `TestInspectionsShareOneWaitForTheEngine` and `TestTokenHasOnlyItsPermissions/ObservationsAreBounded`.
