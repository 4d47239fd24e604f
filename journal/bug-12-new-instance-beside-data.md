# Emptied nodes formed a new cluster while the nodes with the data were down

## Found

By the model-labelled topology and recovery testers. Three emptied nodes created an instance, denied an acknowledged booking, and made the nodes with the data exit with the advice to move their directories away. In one case the cluster file listed those nodes, and in the other it preceded their addition.

## Cause

The creator asked only the nodes that have a replica in the cluster file. For nodes that the file lacks, 500 ms without a dial counted as proof that none exists.

## Fix

The creator asks every member. Each node records the number of nodes that it knows in a file outside its data directory, beside the cluster file and beside that directory. If any emptied node finds a higher number than its cluster file has, no instance is created, and `status` asks for the current file.
The message of a superseded node says to keep its directory, and how to undo the new instance.

## Twins

Above 128 nodes the creator asked only its peers. A node whose old disk lacks an added node now also does not lead after a restart, because it could not ask that node for evidence.

## Failed attempts and wrong guesses

One case stays open: every listed node is a new machine with the first cluster file, or has a read-only configuration and a new disk, and every added node is down. Those nodes have exactly the inputs of the cluster's first start.
A token from `init` that the first start deletes was rejected by argument: it returns with the copied files, and cannot be deleted from a read-only mount. Only a mandatory command at each creation would close the case, and it would break every documented first start.

## Why no node can close that case

Take two runs. In the first, an operator runs `init`, keeps the files, and starts new machines with them at time T, for the first start or for a restore.
In the second, the cluster has run and grown before, all its machines are down, and new machines start at T with copies of the same files.
Each new node has the same files, empty disk, clock and messages in both runs, because nothing that the grown cluster wrote is reachable. It therefore acts alike in both.
The manual requires it to serve in the first run, so it serves in the second. An expiry of the files does not help, because T can be any time.
A mandatory command at each creation would make the inputs differ only if the operator withheld it in the second run, which needs the knowledge that the current `cluster.toml` already conveys.

## Cost

A rebuild after `add-node` needs the current cluster file, as the manual already said. The first node connects to all others once, at the creation.

## Tests

`TestInstanceCreatedWithoutSpareNode` in test/hazards and `TestInstanceCreatedFromOutdatedFile` in test/deployment, each with a mutant. `TestNewMachinesWithTheFirstClusterFile` in internal/simulation is an expected failure.
