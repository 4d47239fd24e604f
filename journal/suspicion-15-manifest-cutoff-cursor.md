# Unchecked manifests, future cutoffs, and cursors of other topics

**Suspected by** a model-labelled review of the code. All three showed on real processes of 9e281f6, and are refused there after the fix.

| suspicion | symptom | fix | test |
| --- | --- | --- | --- |
| A `.pending` manifest has no checksum. | With one byte of an ID changed, the repeat succeeded and left the booking in two lines. | Version 2 ends with a SHA-256 digest. Version 1 is still read. | `TestManifestSkipsVerification`, `TestManifestOfVersion1Resumes` |
| Only `RaiseFloor` checks the cutoff. | `ListFinished` and `FreeFinished` with the year 2030 freed an idempotency key that was a second old. | Both read the cluster time, and refuse a cutoff more than 10 s after it. The margin covers a cutoff that another node has resolved. | `TestFreeAcceptsFutureCutoff` |
| A cursor has only a CRC-32 of its topics. | The cursor of `plumless` was accepted for `buckeroo`. | From cluster version 5, a cursor has 16 bytes of a SHA-256 digest. Older cursors are still accepted. | `TestCursorOfTopicWithEqualChecksumIsRefused`, `TestPageOfClusterVersion4HasCursorOfVersion1` |

**Cost.** One reading of the cluster time for each page and each batch. A cursor has 55 characters instead of 39. The previous release refuses a new manifest, which is
intended: it would free records without their [receipts](bug-32-repeat-drops-freed-documents.md).
