# A new cluster of two releases had two cluster versions

**Found by** a model-labelled reading of the code, and reproduced on processes.

**How it showed.** The first node ran 57c3b73, and the others ed2b799 or 9e281f6. It reported version 6, refused its peers and never became ready. They were ready, at version 5 or 4.

**Cause.** The first node always created an instance of version 6. An earlier release joins any instance, and reads its own highest version from the nonce.

**Fix.** The first node, which waits for every peer anyway, limits the initial version to that of each peer's connection. A first node of an earlier release already gave the same result.

**Test.** `TestClusterOfTwoReleasesStartsWithCommonVersion` fails without the fix. With both real releases, all nodes are now ready at one version.

**Open,** as `creator-misses-release-behind-relay`. No relayed frame of an earlier release has its version. Left to try: the first node dials every peer before it creates the instance.
That was not built, because it leaves one node with a connection to every other, and one blocked pair would prevent the creation.
