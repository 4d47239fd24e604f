# An invalid tombstone, and blocked timers

**Found by** model-labelled testers, by fuzzing and by reading. Neither was run on separate processes.

**`FuzzDecoders` failed on a tombstone.** Its decoder accepted any byte as the status. It now refuses one that no stored booking has. The input is a seed of the fuzz test, and failed before the fix.

**1,024 blocked timers delayed all others.** All attempts shared one rate and 1,024 slots, and each pass began with the timers that had failed. So timers that always block or fail took the node's whole capacity for ever.
Retries now have a queue and a pacer of their own. `TestBlockedRetriesDelayNewTimer` shows it.

**What remains.** 1,024 first attempts that all block still delay later ones once, by at most their 30 s. Without a bound they would take the transactions that clients need.

**Cost.** A node may run twice as many timer transactions. Both pacers slow down under load.
