package fencetx

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/retention"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// ErrArchiveDamaged means that a file of an archive is missing, or differs from what was written.
var ErrArchiveDamaged error = archivefile.ErrDamaged

// RetentionRequest describes one run of a RetentionRule.
type RetentionRequest struct {
	Rule string
	// Before is the cutoff. If it is zero, the cutoff is the cluster time minus OlderThan. Once the run has freed a record,
	// any UUIDv7 from before the cutoff that has no record gives ErrIDExpired. That cannot be undone.
	//
	// A record whose age neither its ID nor its rule knows is freed only by a run without an age: one whose cutoff is the
	// present. That is an OlderThan of 0, or a Before that is less than a second old.
	Before    time.Time
	OlderThan time.Duration
	// IncludesUnknownAge frees those records at any cutoff, so the floor need not rise to the present.
	IncludesUnknownAge bool
	// Parameters is the rule's own input.
	Parameters string
	// IDPrefix limits the run, but not its floor, to the IDs that start with it.
	IDPrefix string
	// Shards, unless empty, limits the run and its floor.
	Shards []ShardID
	// Directory receives the files of an archived rule, and must be empty for any other rule.
	Directory string
	// IsDryRun only counts the finished records.
	IsDryRun bool
	// OnProgress may be nil.
	OnProgress ProgressFunc
}

// RetentionSummary counts the records of one run. It may omit those of a transaction whose response was lost.
type RetentionSummary struct {
	Cutoff         time.Time `json:"cutoff"`
	FinishedCount  int64     `json:"finishedCount"`
	DeletedCount   int64     `json:"deletedCount"`
	TombstoneCount int64     `json:"tombstoneCount"`
	// KeptCount counts the finished records that changed during the run, that an open transaction has locked, that another
	// run has archived, or that the rule's Release has kept.
	KeptCount int64 `json:"keptCount"`
	// UnconfirmedCount counts the documents of a resumed file that have moved to an unconfirmed file, because the
	// cluster cannot tell whether the interrupted run or another one has freed their records.
	UnconfirmedCount int64 `json:"unconfirmedCount,omitempty"`
	// UnknownAgeCount counts the records that stay only because their age is unknown. FinishedCount omits them.
	UnknownAgeCount int64 `json:"unknownAgeCount,omitempty"`
}

// String formats the counts.
func (s RetentionSummary) String() string {
	text := fmt.Sprintf("%d finished, %d deleted, %d replaced by tombstones, %d kept",
		s.FinishedCount, s.DeletedCount, s.TombstoneCount, s.KeptCount)
	if s.UnconfirmedCount > 0 {
		text += fmt.Sprintf(", %d unconfirmed", s.UnconfirmedCount)
	}
	if s.UnknownAgeCount > 0 {
		text += fmt.Sprintf("; %d more stay because their age is unknown, unless the age is 0", s.UnknownAgeCount)
	}
	return text
}

// ArchiveSummary has the FileCount, RecordCount and ByteCount of an archive, and its UnfinishedCount of files.
type ArchiveSummary = archivefile.Summary

// CheckArchive reads every file of an archive, and fails with ErrArchiveDamaged unless each has the digest in its name,
// and the files are those of the directory's index.
func CheckArchive(ctx context.Context, directory string) (ArchiveSummary, error) {
	return archivefile.CheckDirectory(ctx, directory)
}

// FreeFinished frees the finished records of a rule while transactions go on. It needs operator rights. For an archived
// rule it frees a record only after its document is in a file that it has synced and read back. After an error or a crash,
// call it again with the same Directory. Every call frees only what its own request selects.
func (c *Client) FreeFinished(ctx context.Context, request RetentionRequest) (RetentionSummary, error) {
	raise := &rpc.RaiseFloorRequest{DryRun: true, Criteria: &rpc.RetentionCriteria{Rule: request.Rule, Parameters: request.Parameters,
		IncludesUnknownAge: request.IncludesUnknownAge || time.Since(request.Before) < time.Second,
		IdPrefix:           request.IDPrefix, Shards: container.ConvertSlice(request.Shards, func(shard ShardID) uint32 { return uint32(shard) })}}
	if request.Before.IsZero() {
		raise.OlderThan = durationpb.New(request.OlderThan)
	} else {
		raise.Criteria.Before = timestamppb.New(request.Before)
	}
	options := retention.Options{Directory: request.Directory, IsDryRun: request.IsDryRun}
	if request.OnProgress != nil {
		options.OnProgress = func(finishedCount int64) { request.OnProgress(request.Rule, finishedCount, -1) }
	}
	summary, err := c.getRetentionCluster().FreeFinished(ctx, raise, options)
	return RetentionSummary(summary), err
}
