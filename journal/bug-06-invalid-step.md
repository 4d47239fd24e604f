# A batch with an invalid step ran the others

**Found by** the model-labelled nesting tester. An insert above the size limit failed alone, and the `Add` beside it committed.

**Cause.** Only the key was validated when a step was queued.

**Fix.** The whole operation is validated then. The twins are a required read, a write in a snapshot, and a sequence whose steps together exceed the size of one
call.

**Tests.** `TestInvalidStepRunsBatch` fails at 9e281f6.
