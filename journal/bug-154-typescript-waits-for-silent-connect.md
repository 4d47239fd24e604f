# The TypeScript client kept waiting for a silent node

**Found by** the model-labelled tester of the clients.

**Symptom.** With the first of three nodes paused, 30 to 39 of 400 requests failed. All new requests waited for that node during 1.5 s of every 6.5 s, also beyond their `timeoutMs`.

**Cause.** The check for silence saw only requests that had been sent, and not those that waited for a connect or its verifying ping. After a backoff of 5 s, the node was first again without having answered.

**Fix.** A request leaves a connect after 300 ms if another node answers, and at its timeout or signal. Nothing has been sent, so that is safe for every request. An elapsed backoff starts a probe, and ends only when that is answered.
The connect itself continues, so a slow resolver still gets its time.

**Tests.** Three in `clients/typescript/test/silence.test.ts`: "a request leaves a node that does not answer its connect", "timeoutMs and signal end the wait for a connect" and "a backoff lasts until the node has answered".
