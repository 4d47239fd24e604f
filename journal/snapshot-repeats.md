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
| **Both changes of the repeat, steps of 5 ms, decay by 1/4** | | | 184 / 306; 1.5% |
| The same, decay by 1/2 | | | 174 / 298; 1.6% |

With the old margin on 12 sites, the earlier timestamp alone changed nothing (180 / 321 to 180 / 322), and the cancellation gave 179 / 314.
Without pauses the p99 stayed at 200 ms, or was 204 with a decay by 1/2, and the p99.9 fell from 272 to 223. Modelled CPU changed by at most 2%.

An answer cancels a run only if its procedure's reads usually name more than half of the coordinators. A read of cold records would otherwise run twice for commits that do not concern it.
The rule of validation has not changed, so neither choice concerns safety.

## The decay

It was 1/16. Both rows have the cheaper repeats, and `-uneven-machines 0.5`. The second is of a later commit, whose nodes query twice as often while they have spare capacity.

| p50 / p99, ms | 1/16 | 1/8 or 1/6 | 1/4 | 1/2 |
| --- | --- | --- | --- | --- |
| 40 sites; 205 / 354 before all changes | 209 / 332 | 205 / 326 | | 203 / 326 |
| 16 sites, seed 7 | 165 / 261 | 160 / 257 | 156 / 249 | 153 / 250 |

So on 40 sites the cheaper repeat is most of the gain. We first chose 1/2. But on 40 real processes without added pauses, it repeated 0.85 and 1.0% of the quotes, against 0.2% with 1/16,
and from 1% on the repeats are the p99. With a margin of 45 ms and 1.2% of repeats, that was 225 ms, and 184 for the single runs. Those runs had a busy host, so only these shares count.

## Real processes

`fencetx bench --rate 25000 --duration 20s --uneven-machines 0.5 --records-per-site 20000`, 40 sites on one 32-core machine, three alternating pairs, all verified. The new build has a decay of 1/2 and
the changes to [nested calls](rounds-in-sequence.md), which quotes do not make. The host withheld processors unevenly, most from the first run.

| | before | after |
| --- | --- | --- |
| Quotes' p50 | 274; 260; 245 | 240; 251; 246 |
| Quotes' p99 | 430; 383; 380 | 353; 371; 361 |
| Seconds that the processors waited for the host | 169; 56; 7 | 99; 28; 2 |
| Node CPU, ms a booking | 0.71; 0.65; 0.64 | 0.66; 0.65; 0.61 |

## What stands in the way

**With those pauses the target of 250 ms is missed.** A hot quote needs the answer and the closed timestamp of every coordinator, so it waits for whichever of 40 is paused.
With the margin held at 45 ms, the quotes that ran once still took 210 ms at the median and 319 at p99, beside 193 and 309 for bookings of one round. The repeats of that run were 11% of all.
Only moving coordinators off pausing machines shortens that wait.

| not built | reason |
| --- | --- |
| Coordinators send their answers to the shards, which then need no margin | It would save the gap between the margin and the need, 10 to 55 ms at the median, but not the wait above. Each stream of outcomes would carry an answer for each node. |
| Keep the first run beside the repeat | It helps only the reads that the cancellation misjudges, and runs one request's procedure twice at once. |
