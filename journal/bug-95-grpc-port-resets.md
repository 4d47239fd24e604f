# The gRPC port reset requests that the client port answers

**Found by** the model-labelled parsers tester.

**How it showed.** 80 KB of metadata got `RST_STREAM` in place of HTTP 431. A request with trailers ended its connection, with every other call on it. A passed `grpc-timeout` got
a reset, and a malformed one `INTERNAL`.

**Cause.** The port took every HEADERS frame for a new stream, and answered these cases in its reader, which writes no responses.

**Fix.** Trailers end a request's body, and are ignored on a closed stream. Oversized headers get 431, a passed timeout `DEADLINE_EXCEEDED`, and a malformed one `INVALID_ARGUMENT`.

**Not changed.** On both ports, Connect answers a gRPC message that is shorter than its length prefix with `INTERNAL`. It does not run.

**Cost.** None.

**Test.** Five cases of `TestFramesGetTheirAnswers`. Three of them had expected the former answers. It fails for each of the four former answers.
