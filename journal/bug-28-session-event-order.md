# A session's events entered the feed out of order

**Found by** the model-labelled clients tester. The event of a call that had returned followed an event that the client emitted later.

**Cause.** A coordinator accepts a call when a later request names it, and only one request did. That one could be refused or overtaken. Two twins: a commit
named none, so the remaining calls were accepted in the order of their starts, and a child's commit did not name those of its parent.

**Fix.** Every request that can add an event lists all received calls that no response has confirmed. Sending them with each start of a call too would be
quadratic for two large batches in a row, so a start has them only if one is new.

**Tests.** `TestSessionEventsFollowProgramOrder` has the three triggers, and fails at 9e281f6.
