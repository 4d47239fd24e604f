# A change of all peer addresses could not roll

**Found by** the model-labelled topology tester. After `init` with new ports, the first restarted node never became ready.

**Cause.** A node knew one address for each peer. It dialled new ones at which nobody listened yet, and the others dialled its old one.

**Fix.** `init` records up to three earlier addresses of each node as `previous-peer-addresses`, and keeps them when it is repeated. Failed dials take the addresses in turn.
A connection carries both directions, so the nodes that have not restarted need nothing. The certificate names the node, so an address that another node has taken is only a failed dial.
The report suggested one address for each round of restarts, which would have weakened the manual.

**Not covered.** Client addresses have no fallback, so `status` lists the nodes of the other file as unreachable until the last restart. Above 128 nodes, an old node reaches a restarted one only once that has dialled it.

**Test.** `TestChangeOfAllPeerAddressesRolls`.

**Cost.** After a change of addresses, a stopped peer is dialled at its old ones too, and 9e281f6 refuses the new key of `cluster.toml`. An empty list in the topology file ends both.
