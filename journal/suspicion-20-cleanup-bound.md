# Misses of the cleanup bound

**Found by** a model-labelled audit of the journal.

**Two seeds after an election: no lock was late.** At 7f1d0bd, seeds 25100107 and 25100323 fail 10 and 36 ms after an election. `status` counted every logged transaction of a restoring leader as a holder,
also an expired one. Both pass when only that count is corrected, as ed8dce2 has since done.

**`eager` at 5.17 s: not repeated.** That run preceded the margin of 5% of the deadline. The worst case of one transaction passes in simulated time; a million lock holders were not run again.

**Asymmetric routes: confirmed.** With 350 ms more delay towards a shard than from it, its fence clock settles behind the others. A vanished client's lock went 4.96 s after its last renewal,
where the manual says 4.8 s.

**Fix.** The extension stops at 80% of the skew bound, not 90%. That leaves 200 ms, which is half of the longest round trip that the clocks align over.
The 3 s from an abort can lag as much, and stay within the bound of 5 s. No node can measure an asymmetry, so the manual now says that.

**Cost.** A client that renews less often than every 1.6 s, formerly 1.8 s, leaves and rejoins its cohorts, and has 200 ms less for a failover.

**Tests.** `TestAsymmetricRouteDelaysRelease`. `TestAbandonedTransactionIsReleasedWithinBoundOfItsLastRenewal` requires 200 ms less.
