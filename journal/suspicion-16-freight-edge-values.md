# The highest window, and a berth with a negative quantity

**Found by** the model-labelled freight tester, once each. Both reproduce on every run of an in-process cluster with real sockets.

| symptom | cause | fix |
| --- | --- | --- |
| `FindFreeWindows` without an end omitted window 2^63-1. | The exclusive end was 2^63-1. | The bounds are unsigned. |
| An adjustment with a negative quantity created an absent berth. | A berth's change was always a creation. | It is a check, so it gives `unknown_record`, as for a voyage. |

`TestFinding/*/windows` expected the page without the highest window. It now expects that window, and has two more cases at the bound.
`TestFinding/*/invalid` shows the second part. No attempt failed, and neither fix has a cost.
