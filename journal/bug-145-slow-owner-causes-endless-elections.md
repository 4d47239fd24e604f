# A slow leader with one hold kept its coordinator in elections

**Found by** the model-labelled tester of the engine. It was a regression against 412e638.

**Symptom.** The leader of a coordinator with one renewed transaction sent everything 0.45 s late. The coordinator had about 20 Raft terms in 25 s, and answered nothing.

**Cause.** Each interim leader started its own second and handed the leadership to the owner, which lost it again before that second ended.

**Fix.** Each replica records when it first saw an interim leader of the reservation, and a later one continues that second. A new second starts only if the owner has led for 1 s in between.

**Options.** Revoking once the Raft term is two above the reservation's would abort holds after a split vote, and misses an owner whose resumed reservation does commit.
An owner that declines the handover after its suspension has ended would still cost 2 s.

**Cost.** Two stalls of the owner within a second of each other now share one wait.

**Test.** `TestSlowOwnerIsAwaitedRepeatedly`, with its mutant.
