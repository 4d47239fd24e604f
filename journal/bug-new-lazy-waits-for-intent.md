# `lazy` waited for an intent whose coordinator was unreachable

**Found by** a model-labelled review, and reproduced in the deterministic harness.

**Symptom.** Long after a shard had lost its links to the coordinator, a read of the prepared record still waited. In `hybrid` it gets `conflict` at once.

**Cause.** A shard marked an intent as in doubt only at its release time, and `lazy` has none.

**Fix.** It does so when the coordinator's stream has not advanced for a third of the deadline after its periodic question (`shard/unconfirmed.go`). The transaction may still run, so its activities and read locks stay.
The mark goes when the stream advances.

**Cost.** Inquiries every 50 ms to such a coordinator, as in `hybrid`.

**Tests.** `TestLazyWaitsForIntent` and `TestLazyIntentDropsReadLock`, each with a mutant.

## The first seconds of a partition: open

In every variant a prepared lock is an ordinary one until it is marked, and a request waits for it for up to half a deadline.

**Rejected, by reasoning.** The mark of `lazy` in the other variants, after a waiter's unanswered question. A shard cannot tell a partition from a slow answer, so the waits of the first second would remain.
An election at the coordinator would also turn waits that now succeed into conflicts.

**Attempt.** In `hybrid`, a shard asked about each prepared transaction in its lock table every sixth of the deadline, and marked it if the stream had not advanced by the next time. The hazard and shard tests passed.
With all of the coordinator's replicas cut off, the simulated wait fell from 1.53 s to 1.01 s. With only its leader cut off, as in the test below, it stayed at 1.53 s.
It was undone. The gain is small, every prepared transaction older than 0.5 s would cause inquiries, and an intent in `hybrid` would no longer imply that its release time has passed, which `insertTransaction` relies on.

**Test.** `TestRequestWaitsForUnreachablePreparedWriter`, expected to fail as `wait-before-intent`.

**No fix exists.** Take two runs in which a request meets a prepared lock. In one, the coordinator is cut off. In the other, its commit is only late, by less than the lock wait, as in any election.
The shard receives the same messages in both until that commit arrives. So it either waits in both, or refuses in both, and a refusal in the second run is a conflict without need.
Any threshold only moves waits of the first run into conflicts of the second. The wait is bounded, its answer is right, and a request can choose another threshold with a timeout or `NoWait`.
