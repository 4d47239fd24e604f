# An emptied destination stayed "restorable", and the job copied nothing again

**Found by** a model-labelled tester, who deleted the objects of a running continuous backup. After 135 s no moment could be restored, while `status` showed an age of 108 ms and the alert was silent.

**Cause.** The pass over the destination returned when `continuous-backup.json` was missing, before it looked for missing bases. Each stored segment advanced the restorable time from the bases in memory.
A lifecycle rule that expires only that file, the oldest, had related effects, which a test confirmed: no retention, no point after the next change of the collector, and a refusal of `--continuous`.

**Fix.** Every segment's header has the content of that file, so a missing one is derived from the last segment and written again. The pass then finds the missing bases as usual.
Any lost file clears the restorable time until the new bases are stored. The collector also lists the destination at the end of an outage, and ends its session if another cluster has claimed it.

**Twin, by reading.** Points after the loss of a base named no base, which a restore takes for an unfinished copy. Without `--at` it then selected the last point before the shard's chain, possibly of an earlier job, with only a warning.
The points now keep naming the lost base, so that restore fails.

**Rejected.** The collector does not claim a destination that is wholly empty, because an absent mount looks the same. `status` names the command that does.

**Cost.** One listing after each outage. A deletion still goes unnoticed for up to a minute.

**Tests.** `TestEmptiedDestinationIsFilledAgain`, `TestEmptiedDirectoryIsNotRestorable`, `TestExpiredOwnerFileIsReplaced` and `TestPointNamesLostBase`.
