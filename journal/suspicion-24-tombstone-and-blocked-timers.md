# An invalid tombstone, and blocked timers

**Found by** model-labelled testers, by fuzzing and by reading. Neither was run on separate processes.

**`FuzzDecoders` failed on a tombstone.** Its decoder accepted any byte as the status. It now refuses one that no stored booking has. The input is a seed of the fuzz test, and failed before the fix.

**1,024 blocked timers delayed all others.** All attempts shared one rate and 1,024 slots, and each pass began with the timers that had failed. So timers that always block or fail took the node's whole capacity for ever.
Retries now have a queue and a pacer of their own. `TestBlockedRetriesDelayNewTimer` shows it.

**Blocked first attempts** still delayed later ones by 30 s for each 1,024: the last of 5,120 started after 124 s, where the rate allows 20 s. Now 512 further first attempts run with a timeout of 2 s,
which sustains the initial rate. `TestBlockedAttemptsDelayNewTimer` shows it.

**Failed timers waited behind blocked retries.** So did a slow timer whose first attempt had 2 s, while the slots of first attempts were idle. The model-labelled tester of that fix showed this regression on real processes.
While every retry slot is taken, two more passes now run. One gives each failed timer an attempt of 2 s, unless its last one ended that way. The other gives a slot of the first attempts to each timer that has never had 30 s.
The pass of the retries is unchanged, so every timer still gets long attempts.

| a timer beside 3,000 blocked ones, in simulated time | before | after | test |
| --- | --- | --- | --- |
| Fails once with `unavailable` | 118 s | 0.7 s | `TestBlockedRetriesDelayFailedTimer` |
| Has two conflicts | 26 s | 0.9 s | The same |
| Needs 3 s | 121 s | 24 s | `TestShortAttemptDelaysSlowTimer` |
| Has a conflict, and needs 3 s | 29 s | 29 s | `TestBlockedRetriesDelaySlowTimerAfterConflict` |

**Rejected.** No bound: timers would take the transactions that clients need. Cancelling a blocked attempt: it may be a slow one that is about to commit. Short timeouts for all retries: a slow timer would never get a long one.

**Still open,** as `slow-timer-waits-behind-blocked`, with the expected failure `TestSlowTimerWaitsBehindBlockedTimers`. Until it returns, a slow procedure looks like a blocked one.
With bounded slots, any order therefore delays it in proportion to the backlog. [A later change](bug-159-slow-timer-waits-behind-blocked.md) confines that to one procedure.

**Cost.** A node may run 3,072 timer transactions. Both pacers slow down under load. Beside 1,024 running attempts, a procedure that needs over 2 s loses one attempt for each long one.
While the retries are blocked, each shard's failed timers are scanned twice more, after a delay that doubles to 5 s.
