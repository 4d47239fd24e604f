# Deltas that cancel out blocked other Adds

**Found by** model-labelled testers. [An earlier entry](bug-90-inherited-deltas.md) has the first fix and a failed attempt.

**Symptom.** An open transaction took a unit and returned it. Other `Add`s then waited or got `conflict` for as long as it stayed open.

**Causes.** A shard learned of the second settlement only with that transaction's next call, which may never come. And it netted nothing for a transaction with any failed child.

**Fix.** An undecided `Add` makes the shard ask the roots of the open holders that have several entries on the counter, at most every 150 ms (`lock/netting.go`).
The question is the one that siblings already use, without an owner, so it accepts no tentative child and needs no new rule. A failure now prevents the netting only if it covers an entry of that counter.

**Rejected, by reasoning.** Sending each settlement unasked would add a message to every `Add` of every session.

**Cost.** Two messages for such a holder, only while it blocks an `Add`. A time of the last question in each transaction was dropped, because it needed another cache line.

**Tests.** `TestWaiterMissesSettlement`, and with mutants `TestRetryMissesSettlement` and `TestUnrelatedFailureKeepsOffsettingAdds`.

## What remains

**No shard can be exact.** A settlement happens at the parent. Until its message arrives, the shard has the same state as in a run where that child fails, and in which a grant would break the bound.
So the first one-shot `Add` gets `conflict`, because it waits for no open transaction. A result that a client has yet to confirm can still be cancelled, so that conflict is needed.

**A running child** is still protected against each settled sibling separately. We have no proof that this is unavoidable. The earlier entry has the unsafe attempt, and what an exact rule would need.
The wait ends with that child. `TestAddWaitsAfterOffsettingSiblings` remains an expected failure.
