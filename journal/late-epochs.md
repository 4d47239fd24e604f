# Late epochs of sold-out records

## Problem

On 40 machines, 10 to 16% of the requests for exhausted records in `uneven` failed as `oversubscribed`, with a p99 of 1.2 s.
[Probes and intakes](scarce-counter-probes.md) describes the schedule that this entry changes.
