# Two dead machines disconnected two sites

**Found by** a model-labelled run of 84 processes, on 21 sites of two machines. With one dead machine at each of two sites, requests between the surviving machines still failed after 70 s. No release has the bug.

**Cause.** The [standbys](bug-125-late-node-draws-connections.md) of a site with two machines share those of its relays, and were paired in the same order.
All four paths therefore used two of the four pairs of machines. Sites with machines of unequal size had such gaps too.

**Fix.** Between two sites of two machines, the standbys of the higher-numbered site are rotated by one. The plan then adds a standby path for each pair of machines whose failure would still interrupt all paths.
Both steps read only the topology and the relays, so a fault still opens no connection.

| option, by reasoning | result |
| --- | --- |
| Only the rotation | It does not help a site with one standby, or with both on one machine. |
| Only the added paths | Two sites of two machines would have four standby paths instead of two. |

**Cost.** A site with two machines may have further standby paths to a site of another shape. Sites with three or more machines keep the same paths between them.

**Test.** `TestTwoDeadMachinesDisconnectNoSites` in internal/network/siteplan tries every pair of machines for 11 shapes of a site, with the first and with revised relays. It failed before the fix.
