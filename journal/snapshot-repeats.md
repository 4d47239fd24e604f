# Cheaper repeats, and a lower margin

## Problem

A fresh quote waits for its [margin](fresh-snapshots.md), and runs again if that was too small. A temporary log in `loadbench -sites 12 -uneven-machines 1` showed a median margin of 68 ms,
while nine quotes in ten needed at most 38. Still 1.4% ran twice, and took 305 ms at the median, so they set the p99. Their node had mostly been paused, we assume, because they needed 70 to 100 ms.

## Options

`loadbench -sites 20 -rate 2000 -uneven-machines 0.7`. Cells are the quotes' p50 / p99 in ms, and the share that ran twice. Seeds 2 and 3 ran for 10 s, and the last column is seed 2 for 8 s.

| option | seed 2 | seed 3 | 8 s |
| --- | --- | --- | --- |
| Before | 188 / 314; 1.1% | 189 / 333; 1.4% | 186 / 321; 1.1% |
| The repeat reads at the highest answer, and the margin decays by 2/3 in steps of 2.5 ms | 176 / 309; 2.1% | 173 / 316; 2.1% | |
| That, and an answer cancels the first run | 176 / 302; 2.3% | 181 / 300; 2.9% | |
| That, with a margin of about 38 ms | 164 / 335; 8.2% | 171 / 333; 10.5% | |
| Both changes of the repeat, steps of 5 ms, decay by 1/4 | | | 184 / 306; 1.5% |
| **The same, decay by 1/2** | | | 174 / 298; 1.6% |

With the old margin on 12 sites, the earlier timestamp alone changed nothing (180 / 321 to 180 / 322), and the cancellation gave 179 / 314.
Without pauses the p99 rose from 200 to 204 ms, and the p99.9 fell from 272 to 225. Modelled CPU changed by at most 2%.

An answer cancels a run only if its procedure's reads usually name more than half of the coordinators. A read of cold records would otherwise run twice for commits that do not concern it.
The rule of validation has not changed, so neither choice concerns safety.
