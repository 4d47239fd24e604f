# Message descriptors, the shard map and peer selection

## Problem

A new message needed edits in up to eight switches of three packages. An omission compiled: the message then went to
every executor, in no transaction's stream, with unchecked IDs. Shards stored a hash range that no lookup used, and
six files compared the cluster's size with 128.

## Options for messages

| Option | Result |
|---|---|
| A table of functions, indexed by kind | Not built. A missing function is nil until run time, and each function needs a type assertion. |
| Methods of `protocol.Message` | Chosen. A missing method does not compile, and one call replaces the sender's four type switches. |

Methods leave three omissions, and a test finds each. Three messages embed another and would inherit its routing, so a
test parses the package for their own declarations. The same test requires a registration and a sample. The handlers
need the executor's state, so their switch stays in package `engine`, where a second test compares it with the registry.
A third test overwrites the frame of each sample, to find a field that `RetainFields` omits.

A kind has 6 bits, and the links use two values. That leaves 30 free kinds, reserved in five ranges of six.

## Shard map

`shardmap.Map` locates a record by hash range. A binary search would add steps to each access at a site with several
shards. The lookup instead starts at the index that the hash has among even ranges, and moves to a neighbour only if the
ranges are uneven. A test compares both ends of every range with the earlier formula, for 1 to 1,024 shards.

The loops of the release query and of a new coordinator leader still list groups by role. They need every shard that may
have locks, which will include a shard that owns no range yet.

## Check

The simulator hashes the time of every event and the content of every frame. Seeds 1 to 24 have the same hashes before
and after each of the three commits: the split of `restoreEngine`, the descriptors, and the map with the peer selection.
