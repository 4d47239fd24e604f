# A node that its clone had replaced voted again

**Found by** the model-labelled audit of the journal, as a suspicion: a peer without a connection to the original accepts a clone.

**Verdict.** A lost commit, reproduced on processes at ed2b799, and fixed.

**How it showed.** Node 3 was paused, and a copy of its directory started on other ports. With node 2 cut off, node 1 and the clone committed the only slot. Both were killed, and the original
resumed. It elected node 2, the booking was `not_found`, and the slot was sold again.

**Cause.** To its peers the clone is a restart, so it recovers and votes. A session accepted any process that answered its challenge, and so the original again. That had not restarted, and voted
without what the clone had acknowledged.

**Fix.** A peer remembers the last 1,024 replaced processes of each node. It accepts none of them again, and tells it to exit. A peer that has restarted does not know the original,
so a process also exits if such a peer has had a session with another process of its node. Its restart then recovers as usual.

**Rejected, by reasoning.** Accepting only a process that answers at the configured address would keep a restarted node out while DNS is outdated. A list of replaced processes in the transport has no
challenge, so a dead process's late hello could stop a healthy one.

**Failed attempt.** With the first version, one wrong byte in a hello stopped a node in `TestCorruptedPayloadsDoNotStopTheHost`. A hello now ends with a checksum, which earlier releases ignore.

**Cost.** The original exits with code 1 once any peer has accepted its clone, even if that never voted. Both the original and the peer need this release. A clone of a running machine's memory
has the same incarnation, and is not detected.

**Tests.** `TestReplacedProcessVotesAgain` and `TestReplacedProcessJoinsRestartedPeer`, each with its mutant. On processes the original now exits, and the booking is there after its restart.
