# On a slow link, large requests and `restore` never finished

**Found by** the model-labelled clients tester and the model-labelled backup tester.

**How it showed.** At 3 Mbit/s, each attempt at a `Put` or `Get` of 1 MiB ended with "no response within 2s". At 4 Mbit/s, a restore of 38 MB failed after a minute, and so did its repeat.

**Cause.** Timeouts counted whole messages and not bytes. Only a complete frame was a sign of life, and a probe queued behind the large frame. A restore's batch had a minute, which
included its wait behind 63 others.

**Fix.** The client counts any received byte, and a node sends empty batches while a frame arrives. A request of a backup, restore or scan fails only after a minute in which the client's other such requests made no progress.

**Twins.**

- Renewals queue behind a large request too, so a transaction expired while its own `Put` arrived. A delayed renewal is now repeated on a connection of its own.
- `client-io-timeout` bounded a whole frame, request or response, on both ports. It now applies to each 64 KiB.
- The TypeScript client's ping queues behind its upload. It now counts the node's window updates.
- A later test on a slow link failed nevertheless: a renewal's own ping timed out, and closed the upload's connection. A connection with progress now stays open, and a delayed renewal is followed by one on a second connection.
  The test then passed on Node.js 20 and failed on 24: Connect also destroys a session whose ping is answered late. The client now hides that duration from it.

**What remains.** A transaction still expires if a link's own buffer delays every connection by more than a deadline.

**Cost.** A client can keep a request pending for as long as it sends 64 KiB in each timeout. Under memory pressure, the search for stalled connections closes it as before.

**Test.** `TestLargeValueCrossesASlowLink`, `TestProgressRestartsBothTimeouts` and `TestRequestWaitsWhileOthersMakeProgress`; in `client.test.ts`, "a large value crosses a link on which it takes longer than a deadline".

A later check undid nine clauses of the Go fix in turn, and its tests failed for six. The stream's two timeouts and that of the gRPC port had no test, and now fail
`TestFrameOutlastsTimeoutWhileItMakesProgress` and `TestRequestOutlastsTimeoutWhileItMakesProgress`.
