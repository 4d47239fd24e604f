# TypeScript took a response without its body for an empty success

**Found by** the model-labelled clients tester.

**How it showed.** A proxy reset a stream with `NO_ERROR` after its headers. A read of an existing record returned "absent", and a feed consumer restarted at the oldest change.

**Cause.** A unary response of the Connect protocol has no end marker, Node.js ends such a body normally, and an empty protobuf message is valid.

**Fix.** The client uses gRPC-Web, whose messages have a length and whose body ends with a status. Nodes of every release serve it. A body that is cut anywhere is now a lost response.

**Not chosen.** Requiring `Content-Length` would fail against older nodes and behind proxies that drop it. gRPC needs trailers, which a proxy with an HTTP/1.1 upstream drops.

**Twins.** The Go client's stream has its own lengths. Go's HTTP/2 client, which the commands use, reports any reset as an error.

**Cost.** An error's detail now travels in headers of up to 8 KiB, which a proxy must accept.

**Test.** "a truncated response is a lost response" in `client.test.ts`.
