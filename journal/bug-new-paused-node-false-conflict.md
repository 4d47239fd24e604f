# A resumed node reported a false conflict

## Found

By the model-labelled tester of the recovery fixes, as a regression of the dated log records. A node was paused during a lossless `recover`. When it resumed, four of six groups stopped with a conflict.

## Cause

The follower appended entries that had waited in its socket buffer, and dated them after the recovery. The end of a partition can deliver such entries too.

## Fix

After its leader was silent for an election timeout, and at least 500 ms, a follower drops that leader's appends until it has received the group's descriptor from it. A leader that is still in office resends them.

## Failed attempts and wrong guesses

Dates on the leader alone, or from before the pause, were rejected: a late acknowledgement can commit an entry, and the leader's disk may then be lost.

## Twins

Each was found by reading, and reproduced in internal/consensus/pause_test.go, with a mutant.

- A pause between an append and its log record dated it late. The record now has the time of the receipt.
- A descriptor in the same buffer confirmed the leader. It now counts only after the leader has echoed a new challenge, which every release does (`consensus/echo.go`).
- The first append of a term was never dropped. It is if it has a served entry, as after a follower's restart, which costs that follower up to one heartbeat interval and two round trips.

## Cost

A follower catches up at least one round trip later after such a silence.

## Tests

`TestBufferedAppendConflicts` in test/hazards, with a mutant.
