# `ListBookings` panicked for a quantity of 0

**Found by** the model-labelled freight tester.

**Symptom.** The listing of a voyage or account with the quantity 0 and no booking failed with `internal`, "index out of range".

**Cause.** `executeOperations` omits the zero outcome, which is also that of reading a counter whose value is 0. `checkRecordExists` indexed the result.

**Fix.** It uses `readValues`, which has an outcome for every operation.

**Twins.** The other callers of `executeOperations` iterate over the result or test its length.

**Failed attempts and cost.** None.

**Test.** `TestFinding/*/listing` in `freight`.
