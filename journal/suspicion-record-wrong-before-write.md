# A record that was wrong before it was written is served until the next digest

**Source.** The limits of [damage and repair](damage-and-repair.md). **Verdict.** Real, and not fixed.

`TestDivergedReplicaStays` in internal/consensus alters a value below the checksums, also on the leader. Only the next digest repairs that replica, and nothing refuses its reads before.
Bad memory can change a value before its checksum is computed, or in a cache after it has been checked.

| option, by argument | result |
| --- | --- |
| A checksum of each value from the entry to the reply | It narrows the time in which memory can change the value. It misses a value that the leader computes wrongly, which all replicas then store and no digest finds either. |
| Compare each read with a follower | It finds every divergence, and adds a round trip between sites to each read. |
| More frequent digests | Each reads all of a group's records, which is why the interval grows with its size. |

None was built. The fault is outside the model of crashes and damaged disks, and error-correcting memory is the defence.
