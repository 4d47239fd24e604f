# Behind HAProxy, grpc-go applied one `Add` twice

**Found by** the model-labelled connectors tester.

**How it showed.** A node was killed after it had forwarded an `Add`. Every call succeeded, and `Put(100)`, `Add(-30)` stored 40.

**Cause.** HAProxy reports a refused stream if a server closes its connection before any response. gRPC repeats such a stream transparently, without the retry mark.

**Fix.** A node sends a gRPC response's headers before it runs a `Run` without a key or a write without an ID. A client that has headers never repeats the call. With
[`operation_id`](suspicion-09-unmarked-repeat.md) or a key, the coordinator itself refuses a repeat.

**What remains.** The headers are not acknowledged. If the network loses them and the proxy then refuses the stream, a request without an ID still runs twice. The IDs alone would not have protected any existing client.

**Cost.** One more write for each such request, and up to one batch interval on a loaded gRPC port. A retry policy no longer repeats their `unavailable`, which the node would have refused.
After a lost connection, such a client therefore sees the transport's own `UNAVAILABLE`, without a detail, which the manual defines as an unknown outcome.

**Test.** `TestRunningRequestLooksRefused`, with its mutant.
