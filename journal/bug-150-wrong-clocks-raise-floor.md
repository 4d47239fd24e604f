# A run under wrong clocks refused every new UUIDv7

**Found by** a model-labelled check of backups. [bug-46](bug-46-floor-in-the-future.md) has two earlier attempts, after which it had become a limit.

**How it showed.** With most sites a year ahead, `archive` raised the floor into the future. Every new UUIDv7 then got `id_expired` for eleven months.

**Cause.** The permanent floor relied on cluster time alone, which follows a majority.

**Fix.** The cutoff is unchanged. Before the floor rises, three further sources can each refuse the run if the cutoff is more than 10 s ahead of them:

| source | it catches |
| --- | --- |
| The wall clock at a shard of each site | A wrong majority, while one site is right |
| The median of those nodes' clocks without their steps since the start | A step of all clocks, as from a wrong time server |
| The clock of the Go or TypeScript caller | Nodes that all started with wrong clocks |

The first two run in the procedure, so they also cover a configured rule and the service. The second attempt of bug-46 had only the third.
One node's steps refuse nothing, because a machine often corrects its clock after its boot. An anchor stored in the cluster was rejected by reasoning: a long stop of all nodes looks like a step.

**What remains.** If all those clocks have been wrong since the nodes started, nothing contradicts them. A floor that is already in the future stays.

**Cost.** One call to each site in each run that frees a record, with a timeout of 1 s. One clock that is behind by more than the age now stops retention until it is corrected. A test cannot age records with `StepClock`.

**Test.** `TestWrongClocksRaiseFloor`, which replaces the test that required the refusal of new IDs. `TestRunSurvivesLostSite` shows that a stopped site and a clock that is ahead refuse nothing.
