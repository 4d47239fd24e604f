# A restore from S3 returned an older backup than the last one written to its URL

**Found by** a model-labelled tester, on real processes with an S3 server that has a flat key space. After `backup --incremental s3://B/K`, `backup s3://B/K` succeeded.
`restore s3://B/K` then restored the earlier, incremental backup with exit code 0.

**Cause.** The commands treated keys as paths, of which one is a file or a directory. Amazon S3 allows both, and `restore` preferred the prefix. SeaweedFS refuses the second, so no test saw it.

**Fix.** A single backup refuses a key that is a prefix. An incremental and a continuous one refuse a prefix that is an object. No check can be atomic across two keys, so `restore` also refuses a URL that names both.
A final slash selects the prefix. An empty object counts as a directory's marker, and one that the credentials cannot read as absent, because a policy often covers only `K/*`.

**Rejected by reading.** To restore the later of the two would need an order between clusters, which the headers do not always give.

**Cost.** One or two more requests for each command. A single backup needs the right to list its key as a prefix.

**Test.** `TestObjectAndPrefixShareNoName`, on a new S3 server in memory.
