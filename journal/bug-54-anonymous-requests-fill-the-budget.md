# One connection without a token made a node refuse every client

**Found by** the model-labelled parsers tester.

**How it showed.** A client without a token sent bodies of 1 MiB to the gRPC port and read none of the refusals. Every `Begin` with a valid token then got `overloaded`.

**Cause.** The gRPC port charged each DATA frame to `max-pending-bytes` on arrival, before authentication. A refused call kept its body while it waited to write its answer.

**Fix.** A body is charged only after `limit.Handler` has admitted it. Until then, the connection's reader stops while a stream has more than 4 KiB unread, and a refusal discards
the body before it waits for anything.

**Twins.**

- A blocked write to such a connection counted as unsent responses, whose limit closes other clients' connections. It no longer counts.
- Connections without a token could take all of `max-client-connections`. A new connection now replaces the oldest one that has not authenticated, and those have a lower limit of their own.
- The memory of refusals and health checks is in [bug-55](bug-55-unbounded-health-checks.md).

**Not chosen.** Enforcing the connection's window alone would leave 4 MiB for each of 16,384 connections.

**A mistake.** My first version replaced a connection without the limit's warning, which `TestConnectionsCannotExhaustTheDescriptors` caught after its commit.

**Cost.** A call with more than 4 KiB stops its connection's reader until its handler has started. If more than 2,048 connections wait for their first request, the oldest must reconnect.

**Test.** `TestAnonymousBodyOccupiesTheBudget`, with its mutant. `TestConnectionsPastTheLimitAreClosed` filled the port with connections that had no token. It now requires that
authenticated ones replace those, and then makes its former checks.
