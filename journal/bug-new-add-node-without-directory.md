# `add-node` failed after its commit

**Found by** a model-labelled reading of the code, and run on separate processes with a file in place of the node's directory.

**Symptom.** The node was a member, had no directory, and the error did not say what to do. Nothing is lost: a repeat writes the directory, and the node starts.

**Cause.** The certificate names the ID that the commit assigns, so the commit comes first.

**Fix.** The order stays. The error says that the node is added, and to repeat the command.

**Test.** `TestAddNodeIsRepeatedAfterFailedWrite`.
