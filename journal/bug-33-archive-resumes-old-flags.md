# A corrected `archive` freed bookings by the interrupted run's flags

**Found by** the model-labelled backup tester.

**Symptom.** `archive --before-window 5000` was interrupted, and repeated with 500. The repeat freed bookings with windows from 1000 on.

**Cause.** The manifest stored the criteria of its run, and the repeat sent those.

**Fix.** A manifest has only tokens, and every request has the criteria of the running command. A record that they do not select stays, and its line is removed. A batch that had
committed keeps its lines, by its [receipt](bug-32-repeat-drops-freed-documents.md). The deletion now also checks the ID prefix and the shards, which only the listing did.

**Twins.** A repeat with a larger `--older-than` failed with "call RaiseFloor first", because the floor followed the new cutoff and the request the old one. Both now have the new one.

**Cost.** None.

**Test.** `TestResumedRunIgnoresItsCriteria`.
