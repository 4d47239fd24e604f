# A revoked token's pending request received later bookings

**Found by** the model-labelled stress tester.

**How it showed.** A `ReadChanges` that was waiting when its token was revoked returned a booking that committed 5 s later. After `token revoke X` and `token issue X`, the new token committed the old one's transaction.

**Cause.** An HTTP request was authenticated once, and only the Go client's stream watched for a revocation. A handle was bound to the token's name.

**Fix.** A revocation ends the context of every request of that caller, on both ports, and its handler can then neither read nor write. The client gets `outcome_unknown`, because the request may have
committed, or a reset if the response had begun. From cluster version 5, a principal also has a fingerprint of its token.

**Twins.** One wrapper covers the feed, reflection, profiles, long runs, an application's own handlers and a removed node's requests.

**The upgrade.** A bit of the handle says whether its principal had a fingerprint, so a transaction that began at version 4 keeps working. A node that has yet to learn version 5 gets `unavailable` for a newer handle, and never a wrong `not_found`.

**Not chosen.** Aborting a name's transactions at each revocation: nodes apply the file at different times, and the new token would still learn outcomes.

**Cost.** A context and a registration for each authenticated HTTP request, a hash for each request on a handle, and 13 bytes for each forwarded request. I did not measure them.

**Test.** `TestAuthenticatedCluster/RevocationEndsRequestsAndHandles` and `TestHandleKeepsItsPrincipalAcrossTheUpgrade`. The first fails without the wrapper, and without the fingerprint.
