# A bad sector or a missing segment stops a node

**Found by** the model-labelled storage tester. With `ENODATA` injected into the reads of one table, the scrub failed the store. A closed segment that was removed from a running node stopped it a minute later.

**Cause.** Only `EIO` counted as an unreadable file, but a direct read returns the block layer's own error. The log took `ENOENT` from the removal of an expired spare for a failed write.

**Fix.** `ENODATA`, `EILSEQ`, `EBADMSG` and `EUCLEAN` count as data loss on Linux, in the one function that tables, checksum files, manifests and segments share. A spare that is already gone needs no removal. No cost.

**Twins examined.** The reuse of a missing spare creates the file. A missing live segment is found at the next start, which is its only reader.
A file that cannot be renamed or removed because its inode is damaged still stops the node, as a failed write.

**Tests.** `TestMediumErrorDamagesOneReplica` and `TestMissingSpareDoesNotFailTheLog`.
