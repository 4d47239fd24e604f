# `changes --follow` ended when its node restarted

**Found by** the model-labelled connectors tester. The command exited with code 3.

**Cause.** It retried no error.

**Fix.** After its first page, it repeats a retryable request with the same cursor, until `--timeout` has passed since the last page.

**Test.** `TestFollowedChangesSurviveRestart`, with a mock node, fails without the fix.
