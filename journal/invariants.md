# Queued effects, assertions and poison

## Problem

The shard called an activity, which finished, replied, left the shard and returned to its pool, all inside the shard's loop over it. The routes
and the coordinator did the same. Each loop had its own defence: a restarted search, a temporary count, a flag for "not recyclable yet". No
assertion in the engine would have noticed a miss, and a stale reference reads another transaction's state.

## Options

| option | result |
| --- | --- |
| Return a batch of outputs, as Raft's `Ready` does | Changes every interface between the shard, the routes and the activities, for the same order of events. |
| Queue everything, fences too | A fenced activity's lock requests would outlive the transaction that the shard frees next. |
| **Callbacks change their own state and queue the rest** | Chosen. A fence stays immediate. |

An effect is a pointer conversion of the activity, call or wait, so queueing allocates nothing. A step is one message, one applied entry, one pass of
timers or one acquisition of the mutex by user code. Values return to their pools after the step's last effect.

## Poison

The collector rejects invalid pointers, so pooled values get nil pointers and 0xdb in every integer. `Get` compares the pattern, which finds a
write after release, and `Put` finds a second release. It costs a map operation and two copies for each, so it needs the tag `invariants`. On a busy
machine the simulator's tests took 24 s with the tag and 7 to 10 s without (one run and two). It found no stale reference in the existing code.
