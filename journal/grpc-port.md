# A port for gRPC

A booking and a quote through Connect on net/http cost the entry node more CPU time than the whole cluster spent on running them.
[A transport of its own](grpc-transport.md) has since replaced grpc-go on this port.

## Options

| option | result |
| --- | --- |
| grpc-go's `ServeHTTP` | Not built. It keeps net/http's HTTP/2 server, which is the cost. |
| One port, divided between two servers | Not built. A proxy sends JSON and gRPC over one connection. |
| grpc-go with generated service descriptions | Not built. It would spare Connect's handler, but an application would register each service twice, and its middleware and interceptors would not run on the second port. |
| grpc-go as a transport for the client port's `http.Handler` | Chosen. Every service gets it without a change, and each check exists once. |

`internal/server/grpcport` uses stream workers and static windows. From 32 pending calls on, the reader and the writer of each connection wait for a
shared instant, 16 µs for each pending call and at most 4 ms. Nothing is queued for that, so TCP and HTTP/2 still give the backpressure.

grpc-go reports neither a partial request nor an unsent response. The port finds the first in the frame headers, and the second by being the pool of the
response's buffer. grpc-go does not free a message that it queues after a reset, so that case releases its charge itself.

## Results

`mix` at 4,500/s on 3 sites with 3 processors each, a round trip of 40 ms, 5 s measured, the three protocols at once on 32 cores. Node CPU for each booking, in ms:

| client | before | after |
| --- | --- | --- |
| Go | 0.354, 0.349, 0.359 | 0.403, 0.334, 0.319 |
| gRPC | 0.905, 0.940, 1.004 | 0.772, 0.475, 0.461 |
| HTTP/JSON | 0.746, 0.782, 0.835 | 1.006, 0.803, 0.767 |

The host withheld 10 s of processor time from the first run of the second column, and under 1 s from the others. That column also has other changes of the
engine, so compare the differences: gRPC's cost over the Go client fell from 0.59 to 0.14 ms, and the gRPC generator's own from 0.245 to 0.179 ms. The median
latency rose by about 5 ms, to that of the Go client, which also sends batches.

## What failed

- Sparing each request two route searches and a buffer did not measurably change JSON, which costs 0.45 ms more than the Go client. In one profile,
  `protojson.Unmarshal` took 30% of the time of the connections' goroutines.
- 40 sites at 24,000/s on one machine, whose host withheld over a third of the processor time, gave 2,075 and 8,746 bookings a second over gRPC. The
  generator's median lag was 3.7 and 0.5 s, so both runs are void. The two JSON runs gave no report.

## Port numbers

A node file without `grpc-listen-address` opens no port, so an existing deployment has no conflict. `dev` takes its gRPC ports from the kernel, because
scripts reserve only the range of `--base-port`. For the same reason `init` uses 7600 only beside the default client ports.

## A payment of 0

Binary protobuf cannot tell an unset amount from 0, and the manual of 0.1.0 refuses only a negative amount. So such a payment stays valid.
