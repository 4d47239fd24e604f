# `status` was slow in a large cluster, and advised needless recoveries

## Found

By model-labelled runs on 480 machines, where `status` took 7 s and its node grew to 1.1 GB. A model-labelled check of the deployment steps found that `status --check` fails directly after `bootstrap`,
and then advises `recover --accept-loss --accept-empty` for every group (part of bug 156).

## Causes

- The preview of a recovery collected every group's report from every node. It was already limited to 128 nodes.
- **The 7 s were blamed on that preview, but they are two timeouts.** A site's delegate was always its first node. If that one was silent, the called node waited 5 s for it, and then 2 s for the whole site.
- A node that missed the request's 2 s was named in `--lost`, although its peers still heard it.
- `bootstrap` returned before the first elections, and the preview takes a replica without entries for a lost one.

## Fix

The called node first searches for a delegate that answers: three nodes on different machines 200 ms apart, and then all others. The delegate waits 1 s for its site.
A node is *late* until a serving peer has found it silent for 2.5 s, and the advice is then to repeat the command. A new group without a blank quorum, loss or damage gets no advice while all nodes answer.
`bootstrap` waits up to 15 s for a healthy cluster, and succeeds in either case.

## Options

| option | result |
| --- | --- |
| Send the site's request to a second delegate after 300 ms | A delegate that waits for one silent node looks silent itself, so an overload would multiply the requests. |
| **Search with the cheap request for one node** | Chosen. It costs one round trip. |

## Measurement

In virtual time, with 40 sites of 36 nodes, one site silent, one with a single node and each other without its first machine: 7 s before, and now the 1.7 s of the search at the silent site. That omits the round trips and the processing.

## Cost

A node of a large site is unreachable after 1 s instead of 2 s. The advice for a dead node appears about 3 s after its failure. `UnreachableNode` has the new field `is_late`.

## Open

Only a run on many machines can show whether 1,440 answers and their handshakes fit into the remaining 0.3 s. After a forced recovery, silent removed nodes add up to 1 s.

## Tests

`TestSilentNodesDelayTheStatusOfALargeClusterByUnderTwoSeconds` and `TestUnreachableNodeIsLateUntilAPeerFindsItSilent` in internal/admin, and `TestRecoveryAdviceNamesOneCommand` in cli.
