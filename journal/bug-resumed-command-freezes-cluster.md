# A node that paused while it ran `recover` froze the next generation

**Found by** a model-labelled tester of the operator's tools, with SIGSTOP on five processes.

**Symptom.** The node at `--url` paused between the inspection and the freeze. A second `recover` gave it up, and the cluster served. When the node resumed, it froze every other node, found two generations and gave up. The cluster stayed frozen until another `recover`. No commit was lost.

**Cause.** The freeze rested on reports of any age, and named nothing that a node could check.

**Fix.** It names the generation that the command has inspected. A node of another generation only reports, so the command starts again, and then fails at its preview without changing anything.
Comparing the reserved counter with the node's would need no new field. But the paused node alone may have reserved a counter in an earlier attempt, and its command then has a higher one than the new generation.

**A gain beside it.** Of two overlapping commands, the later no longer freezes a node that has applied the other's plan, so they end in one generation instead of two.
`TestLateFreezeLeavesNodeFrozen` required the second generation. It now has both cases, because a plan can still arrive between a node's check and its freeze. Only a command that runs beside that plan can meet this interval, and it then completes the recovery itself.

**Test.** `TestResumedCommandFreezesLaterGeneration`, with its mutant.
