# An early repeat defeated its own request

**Found by** two model-labelled testers.

**Symptom.** With a delay of 600 ms, `OpenSnapshot` succeeded and the next scan got `ErrSnapshotLost`. With 800 ms, a TypeScript `hold` waited for its own first attempt, and ended with `outcome_unknown`.

**Cause.** Both clients repeat a request after 300 ms of silence. The late copy of a pin has the higher timestamp, and a shard took the view with the lower one for a leftover. `hold` had the policy of an idempotent write, although a second hold with its booking ID conflicts.

**Fix.** A pin carries the index of its attempt, and a shard orders pins by that index before the timestamp. `hold` no longer leaves a node early.

**Options for the pin, by argument.** A new token for each attempt leaves a view behind at every shard for each retry, for a minute, so retries during one shard's failover could fill the 256 views of the others.
A confirmation after the pin costs each snapshot a round trip. No early repeat would only move the fault to a delay of 2 s.

**Tests.** `TestLateCopyOfPin`, with the mutant `late-pin-replaces-view`, and "a request that conflicts with its repeat stays at a silent node" in the TypeScript client.
