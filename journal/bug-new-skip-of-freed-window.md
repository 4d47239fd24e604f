# `skipLocked` finally rejected a booking for a window that an open transaction had freed

**Found by** the model-labelled connectors tester.

**Symptom.** An open transaction booked a window and amended the booking to another one. A `Book` of the first window with `skipLocked` was rejected, although that window was free under every outcome.

**Cause.** The transaction keeps its exclusive lock on the deleted record. The confirmation of [B39](bug-39-skip-of-free-window.md) asked only whether the lock was held.

**Fix.** An insert does not skip a holder whose last write deleted the record (`findSkippableOwner`). It waits or conflicts.

**Twins.** A composed cancel had the same effect. The query named the activity that first took the lock, so a later write that could still fail counted as confirmed.
An insert now asks about the last write.

**Cost.** A window that an open transaction has freed is a conflict with `skipLocked`, also if its booking had committed before. No format changes.

**Tests.** `TestSkipOfWindowFreedInSession` in `freight`. `TestSkipOfDeletedRecord` and `TestSkipOfRunningRewrite` in `test/hazards`, each with a mutant.
