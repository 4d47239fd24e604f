# A refusal by the freight service had no address in the audit log

**Cause.** Only the transaction service put the request's origin into its context. Freight and an application's handlers reach the cluster through the node's own client, which found none.

**Fix.** The handler that authenticates a request adds the origin, for every route. The transaction service's own wrapper is gone.

**The second case.** `AuditRefusal` runs in a procedure on any node, which knew only the principal. The address now travels in a forwarded request, and behind the principal in each call of a procedure.
It is no part of the principal, because that owns the handles, which a client may use from another address. In a handler, `AuditRefusal` takes the origin from its context.

**Options.** A report in each reply would cost nothing without a refusal, but a lost reply or a cancelled child would lose the entry. The user agent does not travel: the client chooses it, and it is longer than the rest of a call's header.

**Cost.** With a token, those messages have 8 to 16 more bytes for an IPv4 address. Nothing is allocated for a known pair of a token and an address, except once for a forwarded request.

**Test.** `TestTokenHasOnlyItsPermissions/PartnerIsConfined`, which expected this failure.
