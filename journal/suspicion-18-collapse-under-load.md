# Collapses under load

**Found by** earlier benchmark runs on starved hosts, whose generators were starved too.

**Verdict.** No lasting collapse reproduced at this size. The runs found [another bug](bug-new-hold-that-cannot-commit.md). 40 sites and 60,000 bookings a second were not tried.

Each row is one run on 8 sites, with 12 shared cores for the nodes and 4 others for the generator. No run was void, and each verified its final state.

| load | fault | result |
| --- | --- | --- |
| `uneven` at 6,000 beside 20,000 holds | None | No hold is lost. |
| The same | All nodes on one core for 12 s | Goodput falls to between 556 and 2,189 a second, and is back within 2 s of the end. No election. 23 holds [expire](suspicion-19-renewed-transactions-expire.md). |
| `mix` at 16,000 | All nodes on one core for 15 s | Goodput falls as low as 400, and is back within 2 s. |
| `uneven` at 10,000 beside 15,000 holds | `coordinator-crash --fault kill` | The last lock goes in 0.32 s, and recovery takes 0.65 s. |
| `overload --few-voyages --rate 3000` | All nodes on two cores | No booking fails at 9,000 a second, so this was no overload. |

**Missed targets.** Three limits of `test/overload` had been lowered or held only for some seeds. `TestJitterKeepsTheServiceLevel` and the two others of `target_test.go` have them at full strictness, as the expected failure `overload-misses-targets`.
No fix was tried, because only speed would pass them.
