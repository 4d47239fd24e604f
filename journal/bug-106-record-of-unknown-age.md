# `archive --older-than 30d` archived a booking of 30 s ago

**Found by** a model-labelled reading of the manual.

**How it showed.** A finished booking whose ID was no UUIDv7 was archived at any age, and could then not be cancelled.

**Cause.** The age was tested only on the time in a UUIDv7. No record stores its commit time, so any other ID passed the test.

**Fix.** Such a record stays and is counted, unless the run has no age. The test is in the retention procedures, both in the listing and under the lock, so it covers every client, every rule and a resumed file.
A record of a site has no age either. A rule that knows an age sets `Candidate.IsOld`, as those of idempotency keys and of freight's windows do.

| option | result |
| --- | --- |
| Store a time in each booking (not built) | It helps no stored booking and no rule of an application. |
| Let each rule decide (not built) | The rule in the manual would still free everything. |
| Take a cutoff near the cluster time for "no age" (not built) | The result would depend on the request's delay. The criteria have a field, which an age of 0 sets. |

**A wrong guess.** Go first had no field for this, because a cutoff of the present seemed enough. The fault tests archive other IDs beside a floor that must stay old, and reported such a booking as
neither in the cluster nor in the archive: their checker expects it archived. `RetentionRequest.IncludesUnknownAge` now states what they asked for.

**Cost.** An application with other IDs must pass `--older-than 0`, which also raises the floor to the present. A rule of its own for a site's records frees nothing in a run with an age until it sets `IsOld`.

**Tests.** `TestRecordOfUnknownAgeIsFreed` and `TestTokenFreesRecordOfUnknownAge`.
