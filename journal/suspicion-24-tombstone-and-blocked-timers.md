# An invalid tombstone, and blocked timers

**Found by** model-labelled testers, by fuzzing and by reading. Neither was run on separate processes.

**`FuzzDecoders` failed on a tombstone.** Its decoder accepted any byte as the status. It now refuses one that no stored booking has. The input is a seed of the fuzz test, and failed before the fix.

**1,024 blocked timers delayed all others.** All attempts shared one rate and 1,024 slots, and each pass began with the timers that had failed. So timers that always block or fail took the node's whole capacity for ever.
Retries now have a queue and a pacer of their own. `TestBlockedRetriesDelayNewTimer` shows it.

**Blocked first attempts** still delayed later ones by 30 s for each 1,024: the last of 5,120 started after 124 s, where the rate allows 20 s. Now 512 further first attempts run with a timeout of 2 s,
which sustains the initial rate. `TestBlockedAttemptsDelayNewTimer` shows it.

**Rejected.** No bound: timers would take the transactions that clients need. Cancelling a blocked attempt: it may be a slow one that is about to commit. Short timeouts for retries: a slow timer might never get a long one.

**Limit.** A timer whose own attempt has failed shares the 1,024 slots of the retries, so it waits behind a backlog of blocked ones.

**Cost.** A node may run 2,560 timer transactions. Both pacers slow down under load. Beside 1,024 running first attempts, a procedure that needs over 2 s loses one attempt.
