# A serial retry delayed alternatives and fan-outs until they expired

**Found by** the model-labelled core tester. After one deadlock among siblings, `CallFirst` waited 1.5 s for each slow alternative. In a called procedure every
retry then expired.

**Cause.** One lock for each tree ordered all its calls, also those that cannot deadlock or have not. A wide fan-out and a global range read took one round trip
for each call.

**Fix.** Each parent has its own lock, which only some children need.
- A single operation holds nothing while it waits, and the calls of built-in procedures do not conflict. They stay parallel.
- Alternatives stay parallel unless they have deadlocked.
- Other children are ordered as before. If that times out, the parent's node narrows the order to the procedures that have deadlocked, and after a second
  timeout to their paths.

The error of a deadlock now says if a sibling was outside the order. The simulator accepts a second deadlock only then, in place of after half a deadline or
under any clock fault.

**Tests.** `TestSerialRetryDelaysAlternatives`, `TestAlternativesDeadlockRepeats` and `TestSerialFanOutExpires`, each with its mutant.

**Wrong guess.** That a called activity sees its own expiry. Its root cancelled it 65 to 85 ms earlier, so nothing was narrowed.

**Cost.** A fan-out of procedures that is too wide loses one or two attempts. A new leader of the shard learns that again. No format changes.
