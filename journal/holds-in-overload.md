# A renewed hold at an overloaded shard

## Problem

A shard that serves 80 calls a second got 240. A hold that its client renewed expired in 7 of 8 seeds, and in none with fixed placement.
We had blamed placement alone. A trace showed two faults: a needless handover, and a handover that cost the hold.

So a second test forces three handovers, 3 s apart, during the same overload. The second leader also leads the coordinator of the hold.

## Changes

`go test ./internal/engine/admission -run RenewedHold`, with more seeds. Each row includes those above it.

| cause | change | holds lost without forced handovers | with them |
| --- | --- | --- | --- |
| | None | 7 of 8 | Not run |
| An idle follower had answered queries for the leader. Its low cost for each message predicted that it was twice as fast. | The prediction counts only calls. | 0 of 24 | 24 of 24 |
| The calls that waited for a leader arrive in one frame, and a step handled whole frames. After 200 ms without a step, the loop executed the backlog itself and sent no heartbeat. | A step ends within a frame. | 0 of 24 | 24 of 24, with 459 elections instead of 688 |
| The loop also executed the backlog before each change of the shard's leadership. The node's coordinator lost its leader meanwhile, and the pause counted as a fault of the processor, which moved the shard again. | That change overtakes the backlog. | 0 of 24 | 8 of 24, with 243 elections |
| A round waited about 1 s at the old leader, and 1.7 s at the new one. | Rounds and their acknowledgements overtake the backlog. | 0 of 60 | 1 of 60 |

The counts of elections include the 144 at which the clusters start. With all changes, the mutant of any of the last three loses a hold again.

The one hold that is still lost met a backlog above 1.5 s at the new leader. The loop then executes it, which bounds the queued input, and the node's coordinator loses its leader.
[A later change](bug-long-backlog-aborts-renewed-holds.md) fixed that. At six times the capacity, 0 of 8 holds were lost without handovers, and 1 of 8 with them.
Two changes were untried: bound the input by its bytes instead of its age, and let the calls that the old leader has yet to refuse count in the new leader's window.

## Options and wrong guesses

- **"Rounds must stay in order with calls."** [An earlier entry](renewals-before-new-work.md) rejected the last change for that reason. But hop batches have since let a
  round overtake any other message, and the protocol has had to tolerate that.
- **Send the whole membership again when the shard's term changes.** A successor is announced before it leads, so it drops the first full round. The next one then reveals a gap,
  which costs another wait in the backlog. In place of the last change, this lost 1 of 24 holds. It was not kept, because a round no longer waits there.
