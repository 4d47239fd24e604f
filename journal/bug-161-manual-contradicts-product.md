# The manual and two commands contradicted the product

**Found by** a model-labelled comparison of the manual with itself and with the commands' output.

| statement | what was wrong | now |
| --- | --- | --- |
| `init`: "its keys and tokens are unchanged" | It printed that for every existing directory, also after it had made a new CA. | It compares the key files before and after, and names what it issued. |
| `init`: "Then create the cluster" | It advised `bootstrap` after every update. | Only for a new directory. |
| An application's binary advised `fencetx recover` | Nodes write the advice, and do not know the name of the operator's binary. | The command replaces the name in errors and in `status`. |
| The CA runbook | It omitted that the new directory replaces the old, so the next `topology add-node` would have used the old CA. | Step 5. |
| damage.md: "No command is needed" | Two damaged logs need one. | It links to that case. |
| freight.md: an error changed nothing | Not after a proxy's unmarked repeat. | It links to that limit. |
| The TypeScript package was 0.1.0 | It had had breaking changes since. | 0.2.0. |

The other listed contradictions, on the cleanup bound, replica counts, relays, panics, gaps and the figures, had gone with the [rewrite of the manual](manual-structure.md) and the fixes of their bugs.

I first meant to pass the binary's name to the nodes. But the operator may run another binary than the nodes do, and 19 messages would each have needed the parameter.

**Tests.** `TestInitReportsIssuedKeys` and `TestAdviceNamesOwnExecutable`.
