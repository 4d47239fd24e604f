# A site whose machines fail one after another ends innocent requests

**Found by** a model-labelled run of a site's outage on 48 machines. It is open.

**Symptom.** The machines died about 50 ms apart. 0.06% of the run's requests ended with `repeated_node_loss`, against a target of 0.01%. On one machine, with 6 nodes a site, all 33 failures had that reason. No answer was wrong.

**Cause.** A request in flight at the first node is repeated at the next node of the same site, which then dies too. To the client that is what a request does that crashes its nodes, and such a request may end only two.

**Options, by reading; none was built.**

| option | result |
| --- | --- |
| Count a site as one node | One request could crash every node of a site, and a cluster may have all its coordinators of that site there. |
| Prefer other sites for a second after any loss of a node | Every single crash would send a whole site's load over long round trips. |
| Send only the repeat to another site | It would work. The lost node must reach the connection pool with each attempt, from the library's, freight's and TypeScript's loops, and a gateway may still forward the repeat to a coordinator of the failing site. |

It is in the known issues. `TestCrashingRequestSparesTheOtherNodes` shows the refusal itself.
