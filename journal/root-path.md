# Clients, ports and roots

## Problem

On 40 machines of 3 cores, a third of a node's CPU for `mix` was outside the shards and the peer transport: procedures 17%, clients' streams 7%, replies 5%, and the coordinator and
gateway 3%. The aim was to halve that. **It was not reached**: procedures still had 17.7% after the first six changes below, and the streams 5.2%. No function of theirs has 0.6% by itself,
apart from prefetching. The one large cost was outside every profile: [the monitor thread](monitor-thread.md).

## Changes

| change | result |
| --- | --- |
| The loop times the batches of streams and gRPC connections. The response to a commit does not wait, and `SO_RCVLOWAT` keeps a polled socket from waking a thread. | With the next five rows, gRPC on 40 sites and 32 cores at 30,000 a second, one pair: p50 168 to 155 ms, node CPU 0.737 to 0.704 ms. The machine grew faster with each run, so that overstates it. The Go client showed no clear gain. |
| A local child's replies use the ring of roots, the prefetch and the mask of settled children. A run with an idempotency key makes all its calls from such a child. | `HandleReply` had 8% of `BenchmarkEngines/application`. It has under 2%, and its prefetch 2.5%. |
| The canonical form of JSON is made from its text, `omitzero` is compiled, and lists are sized in advance. | A map and an `omitzero` in the booking's type had raised its allocations from 535 to 1,267. They are 523. |
| Regular HTTP/JSON is converted to binary protobuf. | `BenchmarkUnmarshalBooking`: 84 to 31 µs, and 302 to 74 allocations. `protojson` had 8% of such a node. |
| A binary value is encoded in a scratch buffer. | One allocation in place of about four. Not timed by itself. |
| A request prefetches its stack when it resumes. | No change of the generator's CPU: 0.063 ms a booking. Not timed by itself on nodes. |
| `Procedure.Run` reuses its input and arguments. | See [long runs](long-runs.md). |

## `application` against `plain`

The aim of 60% of `plain`'s goodput **is missed**. On 40 sites and 32 cores, in one run of 5 s each, `plain` kept up with 70,000 bookings a second, at 0.27 ms of node CPU; a late generator made that run void.
`application` was overloaded by 42,000, and committed 26,229 at 1.04 ms, with 69% of its bookings retried. In the engines alone it takes 2.1 times the CPU, as it did before these changes, while `plain` gained lock slots.

## What failed, or was not built

| option | result |
| --- | --- |
| All streams of a process send at the same instants | The generator used 0.063 ms against 0.062. Removed, because the nodes of one machine then get their requests together. |
| Huge pages for the binary's code | No gain: this kernel had already mapped most of it so. |
| A new goroutine for each gRPC call, whose stack grows once | The same CPU as stream workers. Their number rose to 1,024, because 512 had run out. |
| An HTTP/2 server of our own | [Built later](grpc-transport.md). By the profile it would save a third of gRPC's extra 0.25 ms, and we would own its flow control and its defences. |
| Recycling the trees of called procedures | Not built. They are 16% of the bytes that `application` allocates, but user code may keep them. |
| A fan-out without a `Child` for each call | Not built. We estimated 2.5% of a node. |
| A batch interval of 8 ms | Not built again. It gains about 1% of a node for each added millisecond. |

We expected a booking's cost to be its own. On one machine, 40,000 and 52,000 bookings a second took 21.5 and 22.9 cores, so most of it belongs to each step of a node, whatever that handles.
