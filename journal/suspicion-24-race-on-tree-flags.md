# User code read the flags of a tree without the mutex

**Found by** the model-labelled audit. `Batch.Run` and `NewReference` read bits that never change.

**Cause.** A required failure and the extension timer write other bits of the same word.

**Fix.** Those readers use a copy that never changes.

**Tests.** `TestUserCodeReadsMutableFlags` changes the flags beside both readers. With either reader reverted it fails, and the race detector reports the read.
