# `add-site` never finishes with round trips of 300 ms

**Found by** the model-labelled tester of the quarantine, on real processes. 57c3b73 has it too.

**How it shows.** In a healthy cluster with round trips of 300 ms, `add-site` at a node that is not the home of the first shard prints "reached its timeout 2s" until the command ends with exit code 3. At 200 ms it passes. Nothing is lost.

**Cause.** Each attempt to commit the topology had 2 s. From the threshold, which lies between 250 and 300 ms, the transaction takes about seven round trips.

**Fix.** `controllerTimeout` is 6 s. A limit remains, which we estimate at 800 ms, and the manual names it.

**Cost.** An attempt that waits for a failed node ends up to 4 s later.

**Test.** `TestSiteIsAddedOverLongRoundTrips` in test/deployment, with 400 ms. It times out with 2 s. The tester's script passes with 6 s and with 10 s.
