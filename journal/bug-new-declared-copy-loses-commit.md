# A declared copy ignored its resumed original

**Found by** the model-labelled tester of the membership fixes, in 3 of 3 runs on real processes. No release had it.

**How it showed.** A paused node's disk was copied, and the copy was declared current while it reached no peer. The original resumed and committed with one peer. The copy then served with the other, without that commit.

**Cause.** The fix of [a wait after `declare-current`](bug-new-returning-peer-undoes-declaration.md) skipped the check for clones if a peer named a process that the declared disk lists. A copy's disk lists its original.

**Fix.** That rule is undone, for `recover` too. A hello that names an ended predecessor equals one that names a resumed original, so both cannot be served without a new message. A declared replica also ignores no notice of a predecessor, which has no test of its own.

**Cost.** The wait is back.

**Test.** `TestDeclaredCopyIgnoresOriginal` fails without the fix. The tester's script passes in 3 of 3 runs.

**With `recover`** in place of the declaration, processes behave as at 57c3b73. A copy that has reached no peer serves nothing. One that has reached a peer serves without the commit, as `--accept-loss` allows,
and reports the conflict when the other peer returns.

**Open,** as `declared-copy-forms-second-quorum`, and also in 57c3b73. If the copy reaches one peer before the declaration, it forms a quorum with that peer, and the original with the other.
No message crosses between the two, and the copy's side sees exactly what it would after a restart beside a dead member, which is the purpose of the command. So no fix was built. The test is `TestDeclaredCopyFormsSecondQuorum`.
