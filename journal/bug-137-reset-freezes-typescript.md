# A node's crash froze the TypeScript client's process

**Found by** a model-labelled check of the clients. Behind an HTTP/2 proxy the event loop stopped for good, and the process allocated about 250 MB a second.

**Cause.** The proxy resets a stream that still has data to send. Node.js runs the request's continuations inside nghttp2's callback for that reset. They aborted another request, whose own reset made Node.js 20 emit empty frames without an end.

**Fix.** Every reset by Connect, and the end of a connection, act in a later task of the event loop. That covers each cause, where a change at the request's signal would have covered only one.
A first version deferred every `close` of a stream. Node.js calls that method itself when a socket is lost, and the request then waited for its timeout. The test of node losses showed that.

A second fault kept a stream and its unsent body for ever, if the node had answered without reading it and a signal then ended the request. The client now destroys a stream that it has closed.

| Streams left after transactions with three puts of 9 MB | |
| --- | --- |
| Before | 15 after 15 transactions, with 655 MB |
| With the later `close` alone | 3 after 60 |
| With `destroy` as well | 0 after 150, with 81 MB |

`Client.close` in such a continuation did not freeze in 3 runs. It resets streams in the same way, so it is deferred too.

**Cost.** A reset is sent one task later.

**Test.** `reset.test.ts`. Its server sends a window update and a reset in one write, which froze the client in 3 of 3 runs without the fix.
