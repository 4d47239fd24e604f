# `check-archive` passed although a file was missing

**Found by** a model-labelled reading of the manual, which stated it.

**How it showed.** A backup lacks the archived bookings, so a lost file was a silent loss. A repeat also dropped the manifest of a lost file, because it took that for a crash before the file was written.

**Cause.** Each file proved only its own content.

**Fix.** The directory has an index, which gets a file's name before any of its records is freed. New files have `_v2` in their names, so a lost or outdated index fails the check too, and so does an empty directory.
A run adds only the files of earlier releases and of unfinished segments to the index. If it added all, a lost index would hide a lost file at the next run.

| option | result |
| --- | --- |
| Number the files, or chain their names (not built) | It cannot notice the loss of the last file. |
| An empty marker beside each file (not built) | A deletion by name pattern or date takes both. |
| A list in the cluster (not built) | The command needs no cluster, and a restore would lose entries. |

**Cost.** One more synced file for each file of the archive. It is rewritten whole, at about 120 bytes for each file. A script that reads every file of the directory must select `*.jsonl`.
A file that was lost before the first run of this release stays unnoticed.

**Tests.** `TestMissingArchiveFilePasses`, `TestLostFileOfUnfinishedSegmentIsReported` and `TestRunAddsFilesOfEarlierReleaseToIndex`.
