# A silent node ended the process that used the TypeScript client

**Found by** the model-labelled clients tester.

**How it showed.** A node was paused while a request was pending. Node.js exited with `Unhandled 'error' event ... PING timed out`, although the application caught every error.

**Cause.** After a ping's timeout, connect-node destroys the session with an error, which Node.js emits only once the socket has closed. A request or a close in between removes the only listener.

**Fix.** A subclass of the session manager gives each session a permanent listener at its first request. The session's streams still report the error.

**Twins.** The same listener covers the error after a GOAWAY without open streams.

**Cost.** None.

**Test.** "the error of a replaced session does not end the process" in `client.test.ts`.
