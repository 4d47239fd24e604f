# A stale mirror replaces the intact manifest

**Found by** the model-labelled storage tester. A mirror with the previous mirror's content had more records, so it replaced the manifest, and Pebble deleted the current tables of all six replicas.

**Cause.** Nothing bound either copy to its name. The checksums of an earlier manifest's records are valid.

**Fix.** Each record has Pebble's next file number, and manifests take their numbers from the same sequence. A record is valid only if that number is above the manifest's own,
except for the second, which Pebble fills earlier. Of two copies with different first records, the one closer to the manifest's number wins. If both are stale, the node refuses to start.

**Rejected.** A comparison of prefixes shows that the copies differ, but not which is right. A check of the first record alone misses stale blocks after a current one.
A trailer with the name would change the mirror's format, which the previous release copies over the manifest.

**Twins.** A stale manifest won over its intact mirror in the same way. The manual listed the scrub as finding damage to these files. It never has: they are read, and replaced, at each opening of the store.

**Cost.** The store decodes three fields of Pebble's record format.

**Test.** `TestManifestWithEarlierContent`, with its mutant.
