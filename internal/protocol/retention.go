package protocol

// The built-in procedures of retention. Their inputs and outputs are the messages of the transaction service's methods.
const (
	RaiseFloorProcedure   = OperatorPrefix + "raise_floor"
	ListFinishedProcedure = OperatorPrefix + "list_finished"
	FreeFinishedProcedure = OperatorPrefix + "free_finished"
)

// The built-in procedures with which the Go client frees the records of an archive's file, under receipts.
const (
	SetReceiptsProcedure = OperatorPrefix + "set_receipts"
	FreeBatchProcedure   = OperatorPrefix + "free_batch"
)

// ReadClocksProcedure returns the name of its node and two times in Unix nanoseconds: the wall clock, and that clock at the
// node's start plus the monotonic time since.
const ReadClocksProcedure = "fencetx.read_clocks"

// FreedBytesKey names a counter in each shard. A transaction that frees records stores their size in it, from which
// each replica learns when a compaction would return disk space.
var FreedBytesKey = Key{Space: SpaceMetadata, Name: "freed"}
