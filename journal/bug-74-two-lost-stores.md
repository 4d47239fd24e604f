# Two lost stores left a group without a leader

## Found

By the model-labelled storage tester. After the remedy for a missing store on two of three nodes, groups had no leader for 60 s, beside an intact replica and three intact logs.

## Cause

A node without a store marked each log as damaged, because the store might have recorded such damage. Two damaged logs are a quorum that elects nobody.

## Fix

The log counts as damaged only if it shows damage itself, or has no record of the replica.

## Twins

An idle group had no record left after its checkpoint, so the store had the only copy of its term. The log now retains each replica's last record, and relocates it like entries that cannot be applied.

## Failed attempts and wrong guesses

The first test of the idle group passed without the retention, because a relocation had just rewritten the record. It now tries six distances from a relocation.

## Cost

One small record for an idle replica, at most every 10 s or 32 MiB.

## Tests

`TestLostStoreCountsAsDamagedLog` and `TestIdleLogKeepsNoRecord` in internal/consensus, each with a mutant.

## The fix forgot damage to a log

Once the damaged segment was truncated, only the store recorded the damage. In `TestLostStoreForgetsDamagedLog`, two nodes lose a committed entry and then their stores. The third node was elected without that entry.

Each record of a damaged log now ends with one more byte. The log retains a replica's last record, so it always has the damaged segment or that byte. A start believes the byte
if the store's entry is absent, damaged or old. The repair ends with a record without it, or else an idle group would have the original bug again (`TestRepairedLogCountsAsDamaged`). Both tests have mutants.

Retaining the damaged segment was rejected, by reasoning: a group that waits for an operator would keep the shared log from being truncated. Earlier releases ignore the byte.

## A group of an added site forgot the damage

**Found by** the model-labelled tester of that fix. A read lacked an acknowledged commit, and no replica reported a loss.

**Cause.** The check had been narrowed to damaged entries, only because believing the byte beside an absent one hid the mutant `record-before-damage-is-saved`. That was a mistake.
A group that `cluster.toml` lacks loads late, after the store's repair has turned its damaged entry into an absent one.

**Fix.** The check is restored. `TestRecordBeforeDamageIsSaved` also runs with a stored entry, which detects its mutant. A damaged log whose last record lacks the byte, as after an earlier release, now gets a record at once.

**Tests.** `TestLateGroupForgetsDamagedLog` and `TestIdleLogOmitsDamage`, with mutants.
