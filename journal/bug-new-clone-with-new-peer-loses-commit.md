# A replaced process voted with a peer that had joined meanwhile

**Found by** the model-labelled tester of the recovery fixes, on processes.

**How it showed.** Node 3 was paused, its clone started, and node 4 replaced node 2. Node 1 and the clone committed the only slot, and were killed.
The original resumed and served with node 4. The booking was `not_found`, and the slot was sold again.

**Cause.** Both checks of 645062e need an earlier session between the original and the peer. In a first session, a process cannot tell its clone from its predecessor.

**Fix.** A replica ignores a member that names a process which was unknown when the replica joined Raft. If another recovered voter confirms the session, no clone has joined.
Otherwise the replica repeats its recovery after two election timeouts. This check stops no process.

**Twins,** shown in the package's tests only:

- The new peer has never reached the clone. From cluster version 6, a position report names the accepted processes, and the peer notifies the original before it acts on its votes.
  Below that version and beside an earlier release, this is the known issue `unreached-clone-before-finalize`. One cut link did not show it on processes, probably because of the detour.
- A restarted peer could exit as a duplicate, because the original named that peer's predecessor. A known predecessor now starts the check instead.

**Rejected, by reasoning.** A recovery at once, without the confirmation, would stop a group with a dead member after an ordinary restart.

**Cost.** Without a clone, a replica can wait for every member although it has a quorum. That needs a returning member that names an unknown predecessor, and no other recovered voter.

**Later twins** are in [the entry on predecessors](bug-new-returning-peer-undoes-declaration.md).

**Tests.** `TestReplacedProcessJoinsNewPeer` and four more tests in `clone_test.go` each have a mutant. `TestLateNamedPredecessorNeedsNoRecovery` checks availability without a clone.
On processes the read is now `unavailable`, and the second booking is not acknowledged.
`TestRestartedPeerConfirmsReplacedProcess` was seen failing without the condition `isRecovered` ("term of node 4 = 2, expected 1").

**A masked mutant.** The check also stops a replica that joins before any session, so `old-disk-acknowledges-append` must remove it too. `old-disk-joins-after-one-report` changes
rule F10 alone, and `TestOldDiskJoinsAfterOneReport` fails with it.

## Why `unreached-clone-before-finalize` stays

**Failed attempt.** Below version 6, a voter ignored Raft until it had a session with every voter. One cut link then stopped the group in the middle of a move.
It also missed a variant without a move: node 2 restarts and reaches only the original and node 1, while the clone keeps its old session (`TestRestartedPeerMissesClone`).

**Argument.** Take that variant with the messages of versions 4 and 5, in which a hello names only the processes of its two ends.

1. Node 1 and the clone see what they would without an original, if node 2 had restarted behind a cut link. They are a majority, so they must commit.
2. Node 2 and the original see what they would without a clone, if node 3 were cut off from node 1 and node 1 then died. They are a majority, so they must elect a leader.

One of the pairs must therefore stop after an ordinary fault, or node 1 must tell node 2 which process it has accepted. Version 6 is that message, and no change reaches a node of an earlier release.

**Narrowed.** This release sends that message at any cluster version, if the hellos of the receiver and of the named process have a checksum, which every release with notices sends.
A replica awaits no acknowledgement from a process without one, so a member can still return to an earlier release (`TestDowngradedMemberLosesQuorum`, with a mutant).
Both expected failures passed after the change, and now run with one member that sends the hellos of version 5. The issue remains only while a member runs an earlier release, so no fix is left.

**Its cost.** The needless waits of [the entry on predecessors](bug-new-returning-peer-undoes-declaration.md) that follow a notice can occur before the finalization too.

**Its regression.** The tester of the recovery fixes showed on real processes that a node of 57c3b73 ignored a member that had returned from this release to ed2b799, so two running members committed nothing.
That release awaits a notice's acknowledgement from any process. A hello now ends with one more byte, and below cluster version 6 only its sender is told of processes (`TestVersion6MemberAwaitsDowngradedMember`, with a mutant).
