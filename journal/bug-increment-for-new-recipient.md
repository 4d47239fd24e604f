# After a change of keys, the new key could not restore an incremental backup

**Found by** a model-labelled tester's reading, and then shown by the test below. `backup --incremental --recipient NEW --identity-file OLD` added an increment to a chain that only the old key reads, and said nothing.
An operator who then destroyed the old key lost every later backup of the directory.

**Cause.** The command checked that it could read the chain, and not that the recipients could. An age file does not name its recipients.

**Fix.** The unencrypted header has a digest of each public key. An increment follows only a backup that has all its recipients, so each of them reads the whole chain. Otherwise the command writes a full backup, and says why.

**Rejected by reading.** A comparison with the keys of `--identity-file` needs no field, but would give a full backup each time if a second recipient's secret key is offline.

**Cost.** The header of the unreleased version 3 has the optional field `recipients`. A backup without it is followed by one full backup.

**Test.** `TestNewRecipientGetsFullBackup`.
