# A withdrawn skip hid a rejection

**Found by** the model-labelled tester of the late fixes. A `skipLocked` booking for a sold-out voyage got `conflict` in place of its rejection while its last
window was held. It was a regression of the confirmed skip.

**Cause.** A skip now waits for the holder's coordinator. The voyage's failure withdraws that wait, and freight took the withdrawal of a claim for a failed
call, which overrides a rejection.

**Fix.** A withdrawn claim is an outcome, as a withdrawn `Add` already was.

**Tests.** `TestWithdrawnSkipKeepsRejection` fails without the fix.
