# Restarts during `add-node` stopped the cluster, and the repeat could not finish

## Found

By the model-labelled operator tester. All nodes restarted after `add-node` had committed, and before it had written the node's files.

## Cause

Since bug-14 the groups wait for every member's evidence after such a restart. The new member could not start without its files, and the repeat ran a transaction before it wrote them.

## Fix

The repeat of `add-node` or `add-site` writes the files at once if the node at `--url` has the change. The groups serve when the new node has started.

## Twins

A command that was killed between a node's key and its certificate failed at each repeat, until the operator deleted both. The certificate is written last, so its absence alone now makes the command issue both (`TestInitReportsIssuedKeys`). A lone key of the CA is still never replaced. Nor is a lone server key: my first version replaced it, and a model-labelled tester lost a key that was waiting for another CA's certificate (`TestInitKeepsServerKeyWithoutCertificate`). That interruption still needs the deletion that the message names.

## Failed attempts and wrong guesses

Not waiting for a node that never started was rejected by argument: old disks cannot tell that it never did.

## Cost

None.

## Tests

`TestRepeatedAdditionNeedsNoTransaction` in test/deployment.
