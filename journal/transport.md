# Peer transport

## Problem

All 1,560 directed site pairs send a frame every 10 ms, whatever the load: 156,000 frames a second. The design's
roofline put a frame at 50 to 110 µs of CPU with a goroutine per connection, which is 8 to 17 of 32 cores before any
booking runs.

## Method

The benchmark was deleted once the choice was made. Commit 412e638 has it.

`GOMAXPROCS=1 go run ./internal/transport/meshbench -duration 3s -mode MODE [-replication]` starts 40 processes on
loopback with mutual TLS and the standard ring delays. Each sends 0.2 to 5 KB to every peer every 10 ms (405 MB/s in all).
`-replication` adds 20 to 100 KB to 4 neighbours every 2 to 5 ms (202,000 frames and 3,150 MB/s in all). The figure is user
plus system time of both ends, including the loop's own sleeps, divided by the frames received. The machine is a 32-core AMD EPYC
virtual machine with Linux 7.3 and Go 1.26.8, shared with other builds. Variants ran alternately; every run is listed.

## Options

Small frames only:

| option | µs per frame | cores | context switches per frame |
| --- | --- | --- | --- |
| reader and writer goroutine per connection (`-mode goroutines`, added in 0b8798c) | 111.5, 118.5, 117.8 | 17.4 to 18.5 | 2.2 |
| own epoll, `Wait` returns at each arrival and due time (`-mode wait`) | 71.1, 71.3, 71.8 | 11.1 to 11.2 | 0.66 |
| own epoll, `time.Sleep(2 ms)` between polls | 41.4, 40.2, 41.2 | 6.3 to 6.5 | 0.24 |
| **own epoll, `time.Sleep(2.03 ms)` between polls** (`-mode sleep`) | 37.7, 38.0, 37.3 | 5.8 to 5.9 | 0.15 |

With replication, one run each: goroutines 104.8 µs (21.1 cores), `Wait` 81.4 µs (16.4 cores), 2 ms sleep 55.3 µs (11.2 cores).
The extra 2,745 MB/s therefore cost about 4.8 cores, or **1.7 µs per KB**, the 46,000 extra frames included. The 30 µs margin was
added to the goroutine mode's tick after these runs.

Each step by itself: removing the goroutines saves 45 µs, not waking at arrivals saves 30 µs, and the 30 µs margin saves 3 µs.
The margin works because the Go runtime passes the remaining time to `epoll_wait` truncated to milliseconds: a sleep of 2 ms is
1.99 ms by then, and becomes two sleeps of 1 ms.

Profile of the 2 ms sleep variant (`perf record -g`, share of all samples):

| part | small frames | with replication |
| --- | --- | --- |
| `sendto`, which on loopback includes the receiver's TCP input | 33% | 24% |
| `recvfrom` | 8% | 11% |
| `crypto/tls` read and write | 20% | 37% |
| of which AES-GCM assembly | 7% | 22% |
| the loop's sleep (Go scheduler and context switch) | 13% | 8% |
| epoll on the sockets | 5% | not recorded |
| `Send` (copy into the queue) | 4% | not recorded |

System calls, sleeps and the cipher are two thirds of the small-frame cost, and the result is close to the design's 35 µs for sockets
read once per tick. A large further gain needs fewer frames or fewer bytes, not a faster transport.

`go test -bench . ./internal/transport`: an idle `Poll` plus `Flush` takes 346 to 368 ns with 1 connection and 404 to 430 ns with
3,000. `Wake` outside `Wait` takes 8 ns.

## Wrong guesses

- **BBR's pacing is expensive on loopback.** Setting `TCP_CONGESTION` to Reno gave 39.2, 40.2, 40.0 µs against BBR's 39.7, 38.8, 40.3 µs,
  and with replication 59.6, 58.5, 59.3 against 55.8, 56.6, 53.2 µs. The transport keeps the system's default.
- **The first run, 51 µs, was the steady state.** It used GOMAXPROCS=2 (0.42 context switches per frame against 0.24), and a profile showed 15% in
  page faults from the heap's first growth. The benchmark now touches its heap first. The two changes were not measured separately.
- **The delivered buffer can be the only allocation.** `crypto/tls` allocates a 24-byte reader whenever it asks the socket for more
  bytes, so a frame of one record costs 3 allocations. Only a private record layer would remove them. Its gain is bounded by the 13%
  that `crypto/tls` spends outside the cipher, which does not justify maintaining cryptographic code.

## Decisions without a measured alternative

- **Two epoll instances.** Go's netpoller cannot unregister a descriptor temporarily, so registering the sockets' epoll in it would wake a
  thread at every arrival, also during `time.Sleep`. An outer epoll is registered instead, and its one-shot interest in the inner one is
  enabled only inside `Wait`. `Wake` moves the read deadline, so it needs no event descriptor.
- **Only a suffix of a connection's frames can be lost.** Revocations travel as deltas (F6), so a frame after a gap would be unsafe. `Send`
  discards frames between a failure and its `HandleLinkDown`, and removing a drop fault resets the connection.
- **Simultaneous dials are resolved before the first frame.** Closing the losing connection afterwards would lose frames at every
  cold start. The acceptor refuses a hello only if its own hello is already sent and its node ID is lower, so a dial that stalls before its hello
  does not block the other direction. The reply names the cancelled dial, because that dial's hello can arrive later.
- **`TCP_USER_TIMEOUT` is 2 s and a connect times out after 1 s.** Both replace exponential retransmission by a new dial. In the test with a
  socket filter that discards packets, detection and the next delivery take 2.3 s together.
- **Certificates are P-256 and backdated by 30 days**, so a wrong wall clock needs no special case in verification.

## Differences between the emulated delay and a real link

A held frame is written by the loop's next `Flush`, so it is late by up to one tick, and it is lost if its sender dies. Both are worse than a real
link. Handshakes and connection resets are not delayed, which is better than a real link: by three round trips per dial, and by the one-way delay per reset.
