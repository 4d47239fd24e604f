# An oversized cursor was retried for ever, and failed the client's other transactions

**Found by** the model-labelled parsers tester.

**How it showed.** `ReadRange` or `ReadFeed` with a cursor of 9 MiB got "connection lost" at each attempt, and each attempt ended the stream that all requests of the Go client share.

**Cause.** Only some callers checked the size of a request. A node ends a stream at an oversized frame, which the client takes for a retryable failure.

**Fix.** The stream's queue refuses any request that could make a frame too large, with `invalid_argument`. That covers prefixes, bounds, terms and topics too. A feed's cursor is cut to 1 KiB first, so
the node answers it with `cursor_invalid` like any other malformed one.

**Cost.** None.

**Test.** `TestOversizedRequestIsRefusedBeforeItIsSent`.
