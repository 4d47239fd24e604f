# Slow connections, and the HTTP/2 gate without a hook

## A connection that needs longer than the failure timeout

**Problem.** Behind a forwarder that delays each new connection by 3 s, `load`, `backup` and `export` failed despite `--timeout 60s`. Both clients ended every attempt after their failure timeout of 2 s.

| option | result |
| --- | --- |
| A longer timeout for connecting | Rejected. A hung node would delay each failover by that much. |
| Double the timeout after each failure | Rejected. After an outage, a long attempt that began during it would delay the reconnection. |
| Fail over as before, but let one overdue attempt for each node continue | Chosen. `load` and `export` take 3.3 s, and `backup`, which opens two connections, 6.1 s. |

Go's `Dial` waits for such an attempt only if its context has a deadline and `FailureTimeout` is unset. A first version also overrode a chosen `FailureTimeout`, which `TestDial` caught.

## The limit on anonymous streams

**Problem.** The gate was installed through `http.Server.TLSNextProto`. In Go 1.27, `net/http` serves HTTP/2 itself before it looks there, so the limit was silently absent.

| option | result |
| --- | --- |
| A second implementation behind a build tag | Rejected. No test would run both. |
| Refuse to build with Go 1.27 | Rejected. It excludes every application that uses it. |
| End TLS in the listener, and pass the gated plaintext as unencrypted HTTP/2 | Chosen. It uses only documented behaviour, and `net/http` still tracks and drains the connection. |

A handler restores `Request.TLS`, which authentication reads. The change was first tested with Go 1.26 only. A node from Go 1.27.0 later closed such a connection after 5.0 s, as it should.
