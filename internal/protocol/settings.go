package protocol

import "time"

// Limits on one transaction. A request past a limit fails with txerror.InvalidArgument.
const (
	// MaxDepth is the maximum number of ancestors of an activity.
	MaxDepth = 32
	// MaxRunningChildren is the maximum number of unfinished children of one activity.
	MaxRunningChildren = 4096
	// MaxFailedChildren is the maximum number of failed subtransactions with writes that one activity tracks.
	MaxFailedChildren = 4096
	// MaxKeyBytes is the maximum length of a record name, and of a procedure name.
	MaxKeyBytes = 1024
	// MaxValueBytes is the maximum length of a record's value.
	MaxValueBytes = 1 << 20
	// MaxPayloadBytes is the maximum length of a procedure's encoded arguments or result.
	// With the other fields of a response it fits the 4 MiB that a gRPC client accepts by default.
	MaxPayloadBytes = 4<<20 - 32
	// MaxShardBytes is the maximum size of one transaction's locks and writes at one shard.
	MaxShardBytes = 16 << 20
)

// ShardLimits bounds all transactions at one shard. An operation past a limit fails with txerror.Conflict. 0 is no limit.
type ShardLimits struct {
	// MaxBytes bounds the locks and writes, which each checkpoint copies.
	MaxBytes int
	// MaxLocks bounds the memory of the lock table, and the time in which a new leader restores it.
	MaxLocks int
}

// MemoryPressure says which memory a node releases, and which work it refuses, because of its live data.
type MemoryPressure uint8

// The levels of memory pressure.
const (
	MemoryNormal MemoryPressure = iota
	// MemoryElevated shrinks the caches and frees unused capacity, as the higher levels do. It refuses nothing.
	MemoryElevated
	// MemoryHigh refuses new interactive transactions, which hold their memory longest.
	MemoryHigh
	// MemoryCritical refuses all new transactions, and the growth of large ones.
	MemoryCritical
)

// MemoryRetryDelay is the retry hint of a transaction that memory pressure refuses.
const MemoryRetryDelay = 250 * time.Millisecond

// RefusesTransaction reports whether the node takes no new transaction of the given kind.
func (p MemoryPressure) RefusesTransaction(isInteractive bool) bool {
	return p == MemoryCritical || p == MemoryHigh && isInteractive
}

// Elimination selects how orphans are eliminated.
type Elimination uint8

// The orphan elimination variants.
const (
	// EliminationHybrid expires locks on a logical clock that advances at the rate of real time.
	EliminationHybrid Elimination = iota
	// EliminationEager expires locks on merged wall clocks, one skew bound after the quiesce time.
	EliminationEager
	// EliminationLazy expires no lock: locks go only as abort knowledge spreads.
	EliminationLazy
)

// Settings are the protocol parameters. Elimination, Deadline and SkewBound are equal on all nodes.
type Settings struct {
	Elimination Elimination
	// Deadline is how far ahead of the clock a quiesce time is set.
	Deadline time.Duration
	// SkewBound is the clock error within which the cleanup bound, Deadline plus SkewBound, holds.
	SkewBound time.Duration
	// Lease is how long a shard leader may serve after its last renewal.
	Lease time.Duration
	// DrainTimeout is how long a draining node's coordinators wait for interactive transactions, which a
	// handover aborts.
	DrainTimeout time.Duration
	// ReplacementDelay is how long a voter does not answer its leader before another node replaces it.
	ReplacementDelay time.Duration
	// CohortPeriod is the interval between extension rounds.
	CohortPeriod time.Duration
	// HeartbeatInterval and ElectionTimeout configure Raft. An election starts after 1 to 2 ElectionTimeouts.
	HeartbeatInterval, ElectionTimeout time.Duration
	// FrameInterval is the mean interval between frames to the farthest peer under load. Nearer peers
	// get up to three times as long. 0 disables batching.
	FrameInterval time.Duration
	// ProposalInterval is the mean interval between a node's batches of log entries under load. 0 disables batching.
	ProposalInterval time.Duration
	// HedgesAppends makes both followers sync each entry at once, so that a pause of one does not delay the commit. It
	// adds syncs, so it is off for nodes with one processor, which usually share a disk (journal/batching.md).
	HedgesAppends bool
	// IsPlacementFixed keeps work on slow and busy nodes, and frames on cut links. It is off because one such fault
	// then delays most bookings. Set it in a test that needs fixed leaders or a partial partition (journal/slow-machines.md).
	IsPlacementFixed bool
	// CheckpointInterval and CheckpointBytes start a group's checkpoint, whichever is reached first.
	CheckpointInterval time.Duration
	CheckpointBytes    int
	// FeedRetention and FeedRetentionBytes bound the changes that one coordinator keeps, whichever is reached first.
	FeedRetention      time.Duration
	FeedRetentionBytes int64
	// CacheBytes bounds the unlocked records that one shard leader keeps in memory. A follower keeps up to half as many.
	CacheBytes int
	// VersionBytes bounds the replaced values that one shard leader keeps. Above it, old snapshots are refused sooner.
	VersionBytes int
	ShardLimits  ShardLimits
	// MaxBulkBytes bounds the large inputs and outputs that wait for one link, and the outputs that wait for one caller.
	MaxBulkBytes int
	// BulkMessageBytes is the size above which a message between nodes is paced, and overtaken by others.
	BulkMessageBytes int
	// MaxDirectMachines is the size of the largest cluster whose nodes all connect directly. A larger one uses relays.
	MaxDirectMachines int
	// StepBudget is the number of locks that a shard leader restores, commits or releases in one step of its executor.
	// The steps of an extension round and of a coordinator's step-down are in proportion.
	StepBudget int
	// MinProbedDecreases is the number of concurrent failures, or of decreases in about two epochs, from which the
	// decreases of an exhausted counter share probes (rule N15).
	MinProbedDecreases int
	// MaxRunningTransactions bounds the one-shot transactions that one executor hosts.
	MaxRunningTransactions int
	// MaxOpenTransactions bounds the interactive transactions of one coordinator.
	MaxOpenTransactions int
}

// MinPeriodsPerDeadline is the lowest ratio of Deadline to CohortPeriod. It lets a live transaction miss
// several extension rounds before it expires.
const MinPeriodsPerDeadline = 6

// SetDeadline sets Deadline, and shortens CohortPeriod to fit it.
func (s *Settings) SetDeadline(deadline time.Duration) {
	s.Deadline, s.CohortPeriod = deadline, min(s.CohortPeriod, deadline/MinPeriodsPerDeadline)
}

// NewSettings returns the default settings.
func NewSettings() Settings {
	return Settings{
		Deadline:               3 * time.Second,
		SkewBound:              2 * time.Second,
		Lease:                  500 * time.Millisecond,
		DrainTimeout:           10 * time.Second,
		ReplacementDelay:       time.Minute,
		CohortPeriod:           500 * time.Millisecond,
		HeartbeatInterval:      50 * time.Millisecond,
		ElectionTimeout:        300 * time.Millisecond,
		FrameInterval:          10 * time.Millisecond,
		ProposalInterval:       10 * time.Millisecond,
		CheckpointInterval:     20 * time.Second,
		CheckpointBytes:        32 << 20,
		FeedRetention:          7 * 24 * time.Hour,
		FeedRetentionBytes:     1 << 30,
		CacheBytes:             64 << 20,
		VersionBytes:           128 << 20,
		ShardLimits:            ShardLimits{MaxBytes: 4 * MaxShardBytes, MaxLocks: 2_000_000},
		MaxBulkBytes:           512 << 20,
		BulkMessageBytes:       8 << 10,
		MaxDirectMachines:      40,
		StepBudget:             8192,
		MinProbedDecreases:     64,
		MaxRunningTransactions: 100_000,
		MaxOpenTransactions:    150_000,
	}
}
