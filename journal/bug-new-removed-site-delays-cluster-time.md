# After `remove-site`, each reading of cluster time waited 0.5 s

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** With an even number of remaining sites whose clocks differed, `Reserve`, `Confirm` and keyed runs took 0.55 s.

**Cause.** The reader waited for an answer from every site of the topology, which keeps removed sites.

**Fix.** It counts the sites that have nodes, as the majority does.

**Twins.** A site that is down still causes that wait if the other clocks disagree, because its answer could narrow the interval.

**Cost.** None.

**Test.** `TestClusterTimeAwaitsRemovedSite`.
