# A refusal by the freight service had no address in the audit log

**Cause.** Only the transaction service put the request's origin into its context. Freight and an application's handlers reach the cluster through the node's own client, which found none.

**Fix.** The handler that authenticates a request adds the origin, for every route. The transaction service's own wrapper is gone.

**What remains.** `AuditRefusal` runs in a procedure on any node, which knows only the principal. The address would have to travel with each call of each booking, or a report with each reply. Neither was built.

**Test.** `TestTokenHasOnlyItsPermissions/PartnerIsConfined` expected this failure, and now expects only the remaining one.
