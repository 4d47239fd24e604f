# Which end emulates a link's delay

## Problem

On 4 sites, real delay had given a p99 of 170 to 172 ms and emulated delay 192 to 194. The sender held each frame, so a frame waited for an iteration of both loops, and
for any stall of the sender at its due time. A real link has neither. Every figure of the benchmarks therefore included latency that no customer has.

## Options

| option | verdict |
| --- | --- |
| The sender writes up to one tick early | Not built. A frame could arrive sooner than the link allows. |
| The receiver holds a frame from the time at which it reads it | Not built. That only moves the second wait. |
| The frame carries its send time, and the receiver estimates the clocks' offset | Not built. The hold would absorb the real network's jitter, which flatters the result. |
| The receiver holds a frame from the kernel's arrival time (77d84ac, chosen) | The real network's delay adds to the emulated one. Frames that one read returns all get the arrival time of the last. |

## Result

This corrects the measurement and is no gain for a deployment. One pair of runs of `mix` at 63,000 a second on 40 machines of 3 cores, 15 s:

| holder | booking p50 / p99, ms | quote p50 / p99, ms | node CPU, ms |
| --- | --- | --- | --- |
| Sender | 174 / 293 | 217 / 335 | 0.668 |
| Receiver | 165 / 289 | 203 / 312 | 0.656 |

A comparison with 0.1.0 under emulated delay favours the current code by about these 9 and 14 ms.
