# Abort causes kept a node overloaded

**Found by** the model-labelled stress tester. 30,000 aborts with messages of 4 KB left 95 MB of live data, and the node refused over 90% of new transactions.

**Cause.** The causes were bounded in count only.

**Fix.** An executor keeps 1 MiB of messages. Earlier causes keep their code and share one text, so a mass expiry is still reported as `expired`. Dropping whole
entries would have lost that.

**Tests.** `TestAbortCausesKeepEveryMessage` fails without the limit on bytes.
