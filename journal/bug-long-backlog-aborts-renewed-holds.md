# A long backlog at a shard aborted renewed holds

**Found by** a simulated [overload with handovers](holds-in-overload.md).

**Symptom.** A shard that serves 80 calls a second got 960, and changed its leader. Holds that their clients renewed aborted.

**Cause.** Once input had waited for 1.5 s, the node's loop executed all of it, and sent no heartbeat meanwhile. The node's coordinator lost its leadership for longer than a reserved term lasts.
That rule exists to bound the queued input, but a few hundred slow calls are only some kilobytes.

**Fix.** The loop waits for an executor that makes progress only if its old input also exceeds 8 MiB. An executor that has stopped for 200 ms blocks the loop as before.

**Not needed.** Counting the calls that the old leader has yet to refuse in the new leader's window.

**Cost.** Up to 8 MiB more input for each executor, and one addition for each queued event. A backlog that is both old and large still stops the loop, which is the node's last bound on that memory.

**Test.** `TestRenewedHoldSurvivesHandoversWithLongBacklog` was an expected failure. It now passes for all 8 seeds, and has a mutant.
