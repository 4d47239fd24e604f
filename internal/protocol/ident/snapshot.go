package ident

// MinExecutorCount and MaxExecutorCount bound the executors of one node.
const MinExecutorCount, MaxExecutorCount = 2, 16

// executorShift is the position of the executor's index in the sequence number of a snapshot transaction.
const executorShift = 45

// NewSnapshotSequence returns the number from which an executor counts its snapshot transactions. random keeps their
// IDs distinct from those of the node's earlier processes.
func NewSnapshotSequence(executorIndex int, random uint64) uint64 {
	return uint64(executorIndex)<<executorShift | random%(1<<(executorShift-1))
}

// GetExecutorIndex returns the index of the executor that hosts the root of a snapshot transaction.
func (id TransactionID) GetExecutorIndex() int {
	return int(id.Sequence >> executorShift % MaxExecutorCount)
}
