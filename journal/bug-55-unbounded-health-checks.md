# Health checks without a token took unbounded memory

**Found by** the model-labelled parsers tester.

**How it showed.** 48 connections each opened 4,096 streams for `grpc.health.v1.Health/Check` and sent no message. The node grew to 2.5 GiB in 9 s, on either port.

**Cause.** A probe must pass when `max-pending-bytes` is exhausted, so it was served outside every limit, and could wait 30 s for its body.

**Fix.** Every request without accepted credentials is charged to a separate budget, and has 5 s to arrive. Each connection has a small allowance outside that budget, so a flood
cannot fail another client's probe. Past the limit, a connection that has never authenticated is closed. On any other, which may be a proxy's, only that request ends.

**Twins.**

- Refusals, `/livez` and `/readyz` waited for a flow-control window after their handlers had returned. They now flush within their charge.
- `net/http` answers a malformed HTTP/2 request itself, without a handler and without a timeout. `limit.StreamGate` now reads an anonymous connection at most eight streams ahead
  of its handlers. `net/http` has no hook for that, so over TLS the client port uses the same server from `x/net/http2`.
- The header of one frame made `net/http` allocate up to 1 MiB. Frames now have at most 16 KiB, as on the gRPC port.

**Cost.** A client with a refused token that leaves thousands of refusals unread loses its connection. I did not measure the effect of smaller frames.

**Test.** `TestAnonymousStreamsPastTheLimitCloseTheirConnection` on a node's process, and `TestExcessAnonymousCallsLeaveASharedConnectionOpen`.
