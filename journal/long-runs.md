# What degrades in a long run

## Problem

On one machine of 32 cores, `mix` at 52,000 a second met the service level for 5 s, and not for two minutes. Each row is one run of 120 to 125 s with its warm-up, on a fresh virtual machine.

| code | bookings' p50 / p99, ms | refused | generator's largest lag, ms | late seconds |
| --- | --- | --- | --- | --- |
| 350797b | 173 / 710 | 1.1% | 1,083 | From second 87 to 110, with up to 99.9% late, and six short spikes before |
| A slower rescan, the generator's changes, and credit windows | 159 / 325 | 0 | 257 | From second 87 to 110, with up to 64% late. Before, at most 0.6% in all seconds but one. |

## Causes

**The key filter.** By our count, each store reaches a million keys at about second 87, and replaces its filter of 2 MiB with one of 32 MiB. Under equal load all nodes do that together.

- The rescan took 9% of a processor, so 3.6 cores in all. It now takes 2%. We expected that to be the whole cause, and the second row shows that it was not.
- The first keys touched every page of the new filter within one slice. The machine's system time rose from 13% to 18% in those seconds. The pages are now touched in paced slices.
  **No long run has confirmed this yet.** On 3 sites, each node also grew by 120 MiB within those 25 s, probably because the collector's growth follows the live heap. If the late seconds
  remain, try a smaller growth factor of the filter.

**The first digests** start together too. On 3 sites they took 5.9% of the nodes' CPU from second 60 to 82, on the loop. The 40 sites were not late then. They are now [staggered and in the background](store-work.md).

**The generator's collections.** Three quarters of their marking was the shrinking of its workers' stacks, in mark assists. A padded frame now keeps the stacks' size. `Procedure.Run` also reuses its
input and arguments, so collections are rarer.

**Cancels** read their bookings from the store once those have left memory. On 3 sites at the same rate for each node, over 300 s, `Store.Get` had 4.4% of the CPU and compactions 1.4%. That stays.
