# Errors that a retry would cure were called final

**Found by** two model-labelled testers.

**Symptom.** A node that had been paused for 65 s and was cut off answered an acknowledged commit's timestamp with `invalid_argument`, in a quote and in the feed.
A Go session reported an expired call as `canceled` although no context had ended, so `RunTransaction` stopped after one attempt.

**Cause.** The gateway and the feed each took a lead of one minute over the node's own clock as proof of a foreign timestamp. The session replaced every error with the reason `deadline_exceeded` once it had sent its context's deadline as the timeout.

**Fix.** One function now judges the lead for both. It reads cluster time, whose answers bring the clocks of a majority of the sites, and refuses for good only if the lead remains. Otherwise the error is `unavailable`.
The session replaces the error only once its context's deadline has passed. If the coordinator's clock ends the call a little sooner, the error stays `expired`, and the retry ends with the context.

**Options.** One peer's answer is not enough, because two nodes can be paused together. Always answering `unavailable` would make a timestamp of another cluster retry until the caller's timeout.

**Tests.** `TestTimestampAheadOfIsolatedNode` and `TestExpiryBeforeContextDeadline` in `test/library/session`.
