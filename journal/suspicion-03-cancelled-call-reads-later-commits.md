# A cancelled call reads commits later than its own transaction's

## Found

By a model-labelled audit of the tests. The simulator's checker let every descendant that outlived its root read later commits, where rule N12 allows that only for a cancelled call.

## Cause

The history did not say which steps the application had cancelled.

## Fix

It now does, and only a cancelled call or a losing alternative, with its descendants, has the exemption. The engine is unchanged. Such a view must still fit a serial order
in which the later commits precede the call's own transaction and commute with it, so it keeps the promise about views.

## Twins

Calls that time out, and the orphans of a failed parent. In 903 seeds with the highest rates of cancels, errors and careless orphans, 29 activities received data after their
transaction's commit was logged. All 29 were below a cancelled step, and each view fitted the order of the timestamps. So did 1.2 million views of 4,927 ordinary seeds.

## Failed attempts and wrong guesses

The audit suggested a cancelled *or failed* step. The narrower rule was enough.

## Cost

None.

## Tests

`TestCheckVerifiesOrphanThatOutlivesCommit/not_cancelled`.
