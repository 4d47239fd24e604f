# A late node stopped every group after a recovery from ed2b799

**Found by** the model-labelled tester of the recovery fixes, on real processes. A regression of c366f5f.

**How it showed.** At cluster version 5, the source of a lossless recovery ran ed2b799. A third node returned after the second had become a voter, and all 6 groups conflicted.

**Cause,** from the code. That node never saw the source as the sole voter, so it discarded the age that the source sent. `CheckSourceRelease` refused such a source only at cluster version 4.

**Fix.** `recover` refuses a source without version 6 at every cluster version. A command of ed2b799 that is sent to a node of that release has no such check; `undated-replica-conflicts` covers that case.

**Cost.** At cluster version 5 too, the operator must restart the source with this release first.

**Test.** `TestSourceMustSendRecoveryAge` allowed that source. It now requires the refusal, and fails without the fix.
