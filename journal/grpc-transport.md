# The gRPC port's own transport

## Problem

On 40 machines of 3 cores at 63,000 bookings a second, `mix` cost 0.62 ms of node CPU a booking through the Go client, and 0.95 ms through
[the port on grpc-go](grpc-port.md), where 16% were refused. Handlers had 22% of a node's profile, grpc-go's reader 7%, and its writer 5%.
The aim was 1.25 times the Go client's cost. **It is missed: the ratio is 1.30.**

## Options

| option | result |
| --- | --- |
| A connection loop on the framer and HPACK of x/net/http2 | Chosen. A handler starts after its batch of frames, with its whole request, and encodes its own frames. No message or metadata is converted. We now own flow control, draining and the limits on floods. |
| Unary calls without Connect's protocol layer | Chosen, as package `directgrpc`. It finds methods by reflection, so a new one needs no code. Connect still encodes every error, so that mapping exists once. |
| No goroutine, context or timer for a call | Not built. Freight's retries, repeats and spellings are sequential code, and so is an application's middleware. Each would need a second copy as a state machine. A call keeps one pooled goroutine, one context and one timer. |
| vtprotobuf | Not built. Decoding had 2% of a node, and a second generated file that is stale drops new fields silently. |
| Our own validation of header blocks, into a reused list | Not built. The library's has 1.4% of a node. |

## Results

`mix` on 4 sites at 6,300 a second, one processor a node, no TLS, 8 s measured, both protocols at once on 32 cores. Node CPU for each booking, in ms:

| | Go | gRPC | ratio |
| --- | --- | --- | --- |
| grpc-go and Connect | 0.347, 0.354, 0.292 | 0.524, 0.509, 0.450 | 1.51, 1.44, 1.54 |
| Both changes | 0.325, 0.335, 0.288 | 0.421, 0.436, 0.372 | 1.30, 1.30, 1.29 |

The two changes were timed apart only once, on an overloaded machine, with 3 sites at 2,400 a second: 0.865 ms before, 0.827 with the connection loop and
0.802 with both, against 0.613 for Go. In a profile from that machine, a third of the port's remaining time is in the service's methods, whose validation and
encoding a Go client does in its own process. The reader has 14%, and decoding and encoding about 9% each.

## Timeouts in place of refusals

In the overloaded run, 2,464 bookings ended with an unknown outcome, and the slowest took the 5 s of the timeout. The service's client retries a refusal until its
context ends, with backoffs of up to 4 s, and that context has the caller's deadline. So the last refusal leaves after the caller has timed out. A Go client runs the same
loop itself, and keeps the refusal.

A client in a handler now starts no retry in the last second. An earlier deadline for the handler was rejected, because it cancels attempts that would commit in time.
A deterministic test covers the rule. Its effect on 40 machines is not measured, and an attempt that is itself slower than the deadline still has an unknown outcome.

## What failed

Connect refuses an unknown compression with an empty `grpc-encoding`, which the earlier port had removed. Python's client reported that as an internal error, so this port omits it too.
