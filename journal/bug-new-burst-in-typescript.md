# A burst of requests made TypeScript declare a healthy node failed

**Found by** the model-labelled connectors tester.

**How it showed.** 20,000 parallel puts failed with "no answer in 1500 ms".

**Cause.** All requests started in one task, which blocked the event loop for 2 to 3 s. The connection's timer then fired before the node's answer was read.

**Fix.** A client starts at most 64 requests in each task. Renewals are exempt. In one run, the same transaction then committed in 12 s.

**Test.** "a burst of requests does not keep the event loop from running" fails without the fix.

**Cost.** None was measured. Each call still copies its request at once, which took about 1 s for those 20,000.
