# A node that missed `add-site` denied the site and its holds

**Found by** the model-labelled clients and topology testers. A cut-off node listed a live hold as ended, and answered a quote with "not a site of this cluster".

**Cause.** The gateway, the library and the services took absence from their own topology for absence from the cluster. No shard was read, so rule N1 had nobody to ask.

**Fix.** A group ID above the known ones is `unavailable`, as a handle's coordinator and as the shard of a call or an access. A site is unknown only after a read of
the committed topology: in a procedure's own transaction, and by the snapshot procedure `fencetx.sites` for sessions, clients and the transaction service.
Freight took every error of `Locate` for an unknown site, and now passes a refusal on.

**Twins examined.** Ranges, indexes, scans, calls, retention, `freight.Client.Load`, and the commands `load`, `locks` and those on a transaction had the same mistake.
`OpenSnapshot` and the topology commands already confirmed.
`Dial` with a `HomeSite` got the confirmation later.
So did the check before a restore and the dashboard's site faults. Their checks in the first test below fail without it.

**Rejected.** A mark on the transaction, checked at its root, needs a new field in replies, and lets the procedure act on the wrong answer first.

**Tests.** `TestNodeThatMissedAnAddedSiteCallsItUnknown` and `TestHandleOfUnknownCoordinatorCountsAsEnded`, each with a mutant.

**Cost.** A mistyped site takes a round trip to the first shard, and is `unavailable` while that has no leader. A hold that continues after the error keeps a read lock
on the topology. A client of a node of 9e281f6 gets no confirmation.
