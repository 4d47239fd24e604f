# A vanished table, or a discard with the log on another volume, stopped a node

**Found by** model-labelled tests of real processes.

**How it showed.** A node exited if a table was removed while it opened its store. If `wal` was a mount point, `discard` failed and so did every later start. If it was a link, the log silently moved to the other volume.

**Cause.** The store looked for missing tables once, before several steps that need them all. The erasure of a directory removed `wal` and `store` themselves.

**Fix.** The store repeats a failed opening if a table has vanished during it. The erasure removes only the contents of the two directories.

**Option not taken.** Handling the one failed `Stat` of the report would have left the same race in Pebble's own check.

**Cost.** One more listing of the store's directory at each opening.

**Tests.** `TestTableVanishesDuringOpen`, which removes a table at each access in turn, and `TestEraseKeepsLinkToLogVolume`.
