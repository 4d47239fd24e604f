# `Confirm` committed after the deadline

**Found by** the model-labelled freight and history testers.

**Symptom.** With one of three sites down and another 4 s behind, a `Confirm` sent 2 s after `expiresAt` committed.

**Cause.** It confirmed whenever `Earliest` was before the deadline, which shows only that the deadline may not have passed. The manual recommended the same comparison.

**Fix.** It confirms only if `Latest` is before the deadline, expires only if `Earliest` has reached it, and otherwise answers `unavailable`, reason `time_uncertain`. The manual has those three cases.

**Twins.** `Reserve` adds its timeout to `Latest`, so a clock that is a year ahead gave a reservation of a year. It now refuses an interval wider than a minute. Timers and floors already used the safe bound.

**Failed attempts.** None.

**Cost.** While the answering clocks straddle a deadline, its reservation can be neither confirmed nor expired. `Cancel` works.

**Test.** `TestConfirmationAtUncertainTime` in `freight`.
