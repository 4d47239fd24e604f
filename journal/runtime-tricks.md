# Which runtime tricks repeat their gain

## Method

A throwaway patch turned each trick off by an environment variable. Each variant was five nodes of one cluster of 20 sites under `mix` at 26,000 a second, so all shared the machine's noise.
Each column is one run on a 32-core AMD EPYC virtual machine. Cells have the median and the range of a node's cores.

| variant | one processor | two, with parallel executors | time slices a second, with two |
| --- | --- | --- | --- |
| Unchanged | 0.397 (0.382 to 0.421) | 0.627 (0.615 to 0.653) | 3,384 |
| No prefetch at all | 0.425 (0.389 to 0.439) | 0.665 (0.647 to 0.685) | 3,380 |
| No prefetch ahead of a decoder, and none of a resumed stack | 0.394 (0.381 to 0.408) | 0.616 (0.607 to 0.626) | 3,443 |
| Tasks park on channels, not as coroutines | 0.391 (0.378 to 0.408) | 0.636 (0.617 to 0.654) | 3,960 |

Two further runs with one processor were overloaded, because the host withheld processors. Their medians, in the table's order, were 0.692, 0.686, 0.703 and 0.714, and 0.584, 0.592, 0.595 and 0.589.

## Decisions

- **Prefetching for a batch stays.** It saved 6 to 7% in both valid runs.
- **`prefetch.ReadAhead` and `prefetch.CallerFrames` are deleted.** No run showed a gain. The clients' use of the second had [shown none either](root-path.md).
- **Coroutines stay.** They saved no CPU, but 15% of the time slices, as [on 40 machines](thread-wake-ups.md), where each wake-up can wait for the host.
- **Prefaulting the heap is undecided, and stays.** Its two pairs of runs were void, because the host withheld processors. It took 7% of the machine in the first 20 s of a load, which the loop would otherwise pay.
