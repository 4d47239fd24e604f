# A cut link of a relay aborts transactions

**Found by** the model-labelled tester of engine fixes, on real processes. The third case was its lead from the code.

| symptom | cause | fix | tests, seen failing before |
| --- | --- | --- | --- |
| With a cut between two first relays, SIGTERM of a second relay aborted transactions in 8 of 10 restarts. | `selectNextHop` preferred a withdrawn relay to its own site's standby. | It takes the standby 400 ms after the withdrawal, if another relay of the remote site has failed. | `TestPathLeavesWithdrawnRelayBesideCutLink` |
| With one relay a site, a cut between two relays, or between a node and its relay, was not bypassed. | The last relay dropped the frames, or sent them on the cut link. | It sends them through another node of the receiver's site, which withdraws before it exits. | `TestCutLinkBetweenOnlyRelaysIsBypassed`, `TestCutLinkToOnlyLocalRelayIsBypassed` |
| No detour started through a withdrawn node, even the only third node. | `listCandidates` excluded it. | It is the last candidate for a new detour. | `TestWithdrawnNodeIsDetourOfLastResort` |

**Rejected, by reasoning.** An immediate change to the standby: it may be unaware that the other remote relay is down (`TestWithdrawalOfLastWorkingRelayLosesNoFrame`).
A path through a third site's relay: frames for a dead site would circulate up to the hop limit.

**Cost.** A node that withdraws drains for up to 400 ms longer, within the same 3 s. A relay dials up to two more nodes of an unreachable site. A silent relay link still takes 1.5 s to count as failed. No message changes.

## Open: a cut from a site without relays

**Found by** the model-labelled tester of the relay fixes, in 3 of 3 runs on real processes. 57c3b73 has it too. A node of a site without relays was cut from another site's only relay, and all its calls to that site failed until the link healed.

**Cause.** For a node that is no relay, `selectNextHop` returns before `selectIngressNode`, so the frame is dropped.

**Fix left to try.** None was attempted, because no tester was left to check it. Call `selectIngressNode` also if the sender's site has no relays. An isolated node of such a site would then dial two more nodes of each site.

**Test.** `TestCutRelayLinkFromSiteWithoutRelays` is an expected failure of `cut-relay-link-in-small-site`.

## An only relay restarts beside its cut link

**Found by** the same tester, in 4 of 4 restarts on real processes. The cut had been bypassed. About 1 s after the relay's start, 121 to 132 transactions failed. None failed without the cut, or in one restart with two relays a site.

**Cause.** `selectRelay` returns a site's only relay at its first reply. The new process does not know of the cut, and sends frames on that link until `replyTimeout`.

A twin, seen only in simulated time: the first of two relays loses frames in the same way when the traffic returns after 10 s.

**Fix.** The new process of a site's first relay probes the first relay of each other site. A node that has bypassed its site's only relay keeps each bypass that works for 1.7 s more, which outlasts those probes.

**Cost.** An idle first relay has a connection to each other site. No message changes.

**Tests.** `TestRestartOfOnlyRelayWithCutLink` and `TestRestartOfFirstRelayWithCutLink` fail without the fix. On 15 real processes, 36 to 44 transactions failed in each of 3 restarts before it, and none in 3 after it.

**Limit.** A new process still finds a cut link to any other node only by losing frames for 1.5 s, as it does a new cut. Probing all of them would give every standby relay the connections of a working one.

**Remainder after a restart.** A new process probes only the links between first relays. Any other cut link still loses frames for 1.5 s, which stays open as `restarted-relay-uses-cut-link`.
`TestRestartOfRelayWithCutLinkToSecondRelay` is expected to fail.
