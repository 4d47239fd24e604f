# `remove-node` took a running node for dead

**Found by** fresh simulator seeds, in the trace of 709086618386845 on 57c3b73.

**How it showed.** Without any fault, a removal that had waited with "still has 2 replicas" committed although the node ran and had both replicas.

**Cause.** `ProbeNode` probes only when it is called, and measured a silence anew only after ten election timeouts without a call. After a slightly shorter pause it counted the whole pause as silence, and suspected a node that had answered every probe.

**Fix.** A pause of more than four election timeouts with no probe outstanding does not count. A shorter one cannot reach the ten of a suspicion.

**Cost.** A node that fails during such a pause is suspected ten election timeouts after the next call, at most 3 s later than before by default.

**Test.** `TestUnprobedNodeIsNotSuspected` in internal/consensus.
