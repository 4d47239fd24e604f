# A truncated gRPC message gave an internal error

**Found by** a model-labelled tester.

**How it showed.** A request that ended before the length in its prefix got `internal`. The manual promises `invalid_argument` for a malformed message.

**Cause.** Connect's reader of envelopes chooses that code.

**Fix.** `directgrpc` gives Connect a body that reports the truncation itself, for the unary methods of every service that uses it, in gRPC and gRPC-Web.

**Cost.** Up to two allocations for a gRPC call that Connect serves.

**Test.** `TestTruncatedMessageIsAnInvalidArgument`.

**Twins.** The model-labelled tester of fixes still got `internal` from the admin service and the health check. Those and reflection now use the same reader, which follows each message of a stream.
The test is `TestTruncatedMessageOfABuiltInServiceIsAnInvalidArgument`. An application that mounts a plain Connect handler can wrap it in `directgrpc.ReportTruncation`.
