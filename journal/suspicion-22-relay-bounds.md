# Unbounded queues, and a half-connected relay

**Found by** a model-labelled reading of the journal and the manual. None of the three was reproduced on real processes.

**A relay's queue.** Each connection was already limited to 128 MiB, but their sum was not. Above 256 MiB in all, measured every 100 ms, a relay now drops the frames that it would
forward to a connection with over 1 MiB. The other connections lose nothing. `TestFullRelayDropsOnlyTheFramesOfStalledHops` shows it.

**Frames under an emulated delay** had no limit. They now have that of a send queue, and exceeding it breaks the connection. `TestDelayedFramesAreBounded` shows it.

**A half-connected relay** answered the probes of the side that it reached, which therefore never bypassed it. It now withdraws, as before a shutdown, from cluster version 5.
`TestHalfConnectedRelaysAreBypassed` has both directions. The first attempt judged only by the hops in use, so a healthy relay withdrew too when its one active site failed.
It now probes all hops once one has failed.

**Not fixed.** Two sites whose relays have all failed still cannot reach each other. `status` reports that.
