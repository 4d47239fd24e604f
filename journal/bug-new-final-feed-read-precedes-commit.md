# The simulator's final read of the feed precedes a commit

**Found by** the simulator, on the fresh seed 721057909514278 at 2928f5f8: "the events ["1022" "883"] are not among the first 37 changes".

**Cause.** The simulator was wrong, not the engine. An isolated node forwarded a request, and its client received `outcome_unknown`. The link held the frame, and delivered it at the end of the outage,
just after the last wait for the cleanup. The final read of the feed, which must have every commit of the history, was requested at 29.108 s. The transaction committed at 29.142 s, with the timestamp 29.122 s.
A page need not have a commit that follows its request. In the same execution, a second read at 29.308 s had all 38 changes, so no event was lost.

**Fix.** If a transaction has started after the clients' last responses, the simulator waits for the cleanup again before the final read. The check of the feed is unchanged.
Seeds without such a transaction run as before. The seed passes, though the wait changes its random draws, and the transaction then aborts.

**Test.** `TestFinalFeedReadWaitsForDelayedRequest` in `internal/simulation` fails with the same violation without the wait.
