# Results that a client had received stayed charged

**Found by** the model-labelled stress tester.

**How it showed.** An interactive transaction with an open child read a record of 1 MiB again and again. From 256 MiB on, other transactions at that node got `overloaded`, and read 512 aborted it.

**Cause.** A large reply is charged while its parent has another running child. Only procedures returned that charge.

**Fix.** The response to every request on a handle returns it, and frees the output.

**Twins.** A cancelled or rejected child, a reply that is discarded on arrival, and the futures for which a finished subtransaction never waited now return theirs too. I found those by reading, and they have no test of their own.

**Cost.** None.

**Test.** `TestReceivedOutputsAreNotCharged`.
