# A truncated gRPC message gave an internal error

**Found by** a model-labelled tester.

**How it showed.** A request that ended before the length in its prefix got `internal`. The manual promises `invalid_argument` for a malformed message.

**Cause.** Connect's reader of envelopes chooses that code.

**Fix.** `directgrpc` gives Connect a body that reports the truncation itself, for the unary methods of every service that uses it, in gRPC and gRPC-Web.

**Cost.** Up to two allocations for a gRPC call that Connect serves.

**Test.** `TestTruncatedMessageIsAnInvalidArgument`.

**Remainder.** The model-labelled tester of fixes still got `internal` from the admin service's `GetTopology` and from the health check.
