# Limits and failures of the process

Model-labelled checks stopped a node, or its clients, with a full log pipe, a memory or descriptor limit, a proxy that discards data, a cloned machine
and a client that does not read. All figures are single runs on a shared virtual machine.

## Memory

The limit was given as `GOMEMLIMIT`, which takes the same path as a cgroup's. Three nodes with two processors each:

| load | limit | peak resident memory | result |
| --- | --- | --- | --- |
| `mix` at 5,000/s | none | 754 MiB | p99 46 ms, 0.47 ms of CPU a booking |
| `mix` at 5,000/s | 256 MiB | 186 MiB | p99 46 ms, 0.52 ms |
| `mix` at 30,000/s | 256 MiB | 228 MiB | 52% refused |
| 100,000 holds, with scaled defaults only | 256 MiB | 327 MiB | 69,796 opened |
| 100,000 holds, with admission by the live heap | 256 MiB | 245 MiB | 44,891 opened |

The guess that a collector limit and defaults in proportion would suffice was wrong: a count of transactions does not bound their bytes. A node now
also refuses new transactions by its live heap. Its shards do the same for those of other nodes, and their totals shrink with the limit.

`TestLoadsBeyondTheMemoryLimit` then ran with each node in a version 1 cgroup. All five loads stayed within 1 GiB. With 256 MiB the kernel killed nodes under both kinds of fan-out.
The highest live heap under `GOMEMLIMIT=256MiB`, with each change added to the earlier ones:

| change | 200 fan-outs of 4,096 calls | 8 fan-outs of 100 MiB: callee, caller |
| --- | --- | --- |
| None | 299 MiB | 400, 397 MiB |
| A limit on all outputs of an executor, and a wide batch refused whole | 326 MiB | 812, 48 MiB |
| Few tasks start while the heap is full | 288 MiB | 539, 52 MiB |
| Few tasks start while others wait for the executor's mutex | 129 to 250 MiB | 180, 98 MiB |
| A wide batch counts until its caller resumes | 57 MiB | |

With all of them no node was killed in 16 runs. Under 256 MiB the fan-outs peaked at 181 and 226 MiB, and large values reached the limit, which includes the page cache.

We first blamed queued messages. The heap profiles showed running procedures instead: one that waited for the mutex or the collector looked blocked, so the scheduler started the next.

Huge pages were requested through one object of 1 GiB, which the runtime clears entirely if one of its pages was used before. Objects of 4 MiB bound that.

## A client that does not read

| option | result |
| --- | --- |
| Charge responses to the shared budget, as before | 200 unread responses of 1 MiB refused every client's renewals. |
| Charge nothing | Not built: memory would have no bound. |
| Charge the connection, and close a stalled one at half of the budget | Others were served, but the client lost its connection although no one needed the memory. |
| Refuse that connection's own requests at half, and close stalled ones only above the whole | Chosen. 70 of 70 renewals and 140 of 140 bookings of another client passed. |

## Silent peer connections

TCP's timeout cannot see a proxy that acknowledges data. Periodic pings would wake every idle connection, so a receiver sends a keepalive only for input that
it has not answered. The timeout is 10 s, because a link with 4 s of delay each way must stay connected: it could not repeat its handshake. Commits resumed
within 12 s; before, there was none in 90 s.

## Two processes of one node

Keeping the newer connection lets a clone displace the original. Keeping the older one delays a restart after a power loss, and keeps a clone that came first.
The acceptor instead dials the configured address, and only when the process ID differs from that of an open connection. A peer without a connection
still accepts a clone, until the first refusal by any other peer stops it. That [lost a commit](suspicion-07-cloned-node.md).

## Mixed Raft timers

Refusing such a peer would make a change of timers need a full stop, and a warning would leave the elections: 10 in 3 s with one heartbeat of 1 s among
timeouts of 300 ms. A node now adopts the slower peer's timeout while they are connected, which gave none.
