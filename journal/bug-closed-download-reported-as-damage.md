# A closed connection to S3 was reported as a damaged backup

**Found by** a model-labelled tester, with a proxy that closed one response after 400 KB. `restore --check` gave exit code 2 and `backup_damaged` for intact objects, and the manual says to delete a damaged file.

**Cause.** net/http reports a short body as `io.ErrUnexpectedEOF`, which `io.ReadFull` also returns at the end of a file. The decoder could not tell them apart.
By reading, three more paths had the same defect. A request without any response wraps `io.EOF`. A read error within age's header was reported as a wrong key.
And a collector that could not read back its own segment took it for another collector's, and dropped its queue.

**Fix.** The decoder records its input's error, and reports damage only after a real end. That also covers a Go program that passes an HTTP body to `CheckBackup`.
A download continues with a range request, if the entity tag is the same. It fails with exit code 1 after three responses without a byte.

**Cost.** None without a fault.

**Tests.** `TestReadErrorIsNoDamage` fails the input at every byte. `TestInterruptedDownloadResumesOrFails` and `TestClosedConnectionIsNoDamage` close connections.
