# A change of the topology aborted relayed calls

## Found

By model-labelled checks of an operator's tasks and of the engine. Three `add-node` commands for one site aborted 13 to 20 of 20 renewed holds. A removal from 41 to 40 machines failed 7 to 13 bookings between other nodes.

## Causes

- The first plan takes the machines with the fewest replicas as relays. An added node has none, so it replaced a working relay before it had started.
- When a relayed peer became direct, plain frames overtook those that were still in its stream. The link then reported a loss. Only a new partner of a relay was protected from that.

## Fix

Added nodes come last among a site's relays and standbys, in the order of their addition. The site's planner can still choose one, once it answers.

Before the first plain frame for any peer, the node repeats its unacknowledged frames on the direct connection, and forgets them. That replaces the rule for partners, which kept frames in their stream until it was empty.
Extending that rule to all peers also passed the tests below. But heartbeats are more frequent than acknowledgements, so by the code the stream of two replicas might never be empty, and would carry their snapshots too.

| change, in simulated time with 19 machines | failed single attempts before | after |
| --- | --- | --- |
| Five unstarted machines are added | 4 of 1,215 | 0 |
| A removal ends the relays | 2 of 972 | 0 |
| Followers move to the callers' nodes, which a review had suspected | 7 of 1,506 | 0 |
| An addition starts the relays | 0 of 951 | 0 |
| A relay is removed | 0 of 972 | 0 |

## Cost

A site starts with relays that have replicas, although an added machine may be idle. A pair that becomes direct sends its unacknowledged frames twice.

## What remains

A site with fewer than three initial machines takes its first added ones as relays at once. Its other paths carry the frames until those start.

## Tests

internal/simulation/relaychange_test.go has a test for each row. With the repeat alone, its first row passes too, because a source now keeps its path until a new one works.
A source that restarts has no such path, so the order of relays stays, and `TestUnstartedNodesEnterPlan` in internal/network/siteplan checks it. Each cause has a mutant.
On 65 real processes, three `add-node` commands aborted no hold, and the slowest of 101 bookings took 0.41 s.
