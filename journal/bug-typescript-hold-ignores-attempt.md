# TypeScript replaced the caller's `attempt` of a hold

**Found by** a model-labelled tester of the clients, in 3 of 3 runs with a delay of 2 s.

**Symptom.** A caller repeated a `hold` after `outcome_unknown`, with the `attempt` that the API describes. The late first copy still rejected the ID for good.

**Cause.** The client overwrote the field with a new run ID for each call.

**Fix.** It sends the caller's value, and then does not repeat after an unknown outcome. Continuing from that value would not work: the caller does not learn how far the client has counted, so its next repeat could be below a copy that is still on its way.

**Test.** "a caller's own attempt orders its repeat of a hold" in `latehold.test.ts`.
