# Two checks had no effective test

**Found by** a model-labelled review of the tests. Neither hid a bug of the product, and the fixes change only tests.

**The stream of a client that does not read.** `TestStreamOfAClientThatDoesNotReadEnds` gave the service no batch schedule. The handler panicked before its first request, and the test took that for the
end of the stream. `TestUnreadStreamNeverTimesOut` and `TestUnreadStreamIsUnbounded` replace it. They require that every request ran without a panic, and each fails with its mutant.

**Checksums on the read path.** `TestTableWithStaleContentIsNeverServed` was reported not to guard `verifiedTable.ReadAt`. `TestReadServesStaleTable` reads a stale table without a scrub, and fails with its mutant.
