package fencetx

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxParallelShards and maxParallelFrees, which is for each shard, hide the wide-area round trips.
	maxParallelShards, maxParallelFrees = 32, 2
	// A segment, which is one file of an archive, ends with the page that reaches any of these.
	maxSegmentRecords, maxSegmentBytes, maxSegmentBatches = 10_000, 4 << 20, 256
)

// ErrArchiveDamaged means that a file of an archive differs from what was written.
var ErrArchiveDamaged error = archivefile.ErrDamaged

// RetentionRequest describes one run of a RetentionRule.
type RetentionRequest struct {
	Rule string
	// Before is the cutoff. If it is zero, the cutoff is the cluster time minus OlderThan. Once the run has freed a record,
	// any UUIDv7 from before the cutoff that has no record gives ErrIDExpired. That cannot be undone.
	Before    time.Time
	OlderThan time.Duration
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
}

// String formats the counts.
func (s RetentionSummary) String() string {
	text := fmt.Sprintf("%d finished, %d deleted, %d replaced by tombstones, %d kept",
		s.FinishedCount, s.DeletedCount, s.TombstoneCount, s.KeptCount)
	if s.UnconfirmedCount > 0 {
		text += fmt.Sprintf(", %d unconfirmed", s.UnconfirmedCount)
	}
	return text
}

// ArchiveSummary has the FileCount, RecordCount and ByteCount of an archive, and its UnfinishedCount of files.
type ArchiveSummary = archivefile.Summary

// CheckArchive reads every file of an archive, and fails with ErrArchiveDamaged unless each has the digest in its name.
func CheckArchive(ctx context.Context, directory string) (ArchiveSummary, error) {
	return archivefile.CheckDirectory(ctx, directory)
}

// FreeFinished frees the finished records of a rule while transactions go on. It needs operator rights. For an archived
// rule it frees a record only after its document is in a file that it has synced and read back. After an error or a crash,
// call it again with the same Directory. Every call frees only what its own request selects.
func (c *Client) FreeFinished(ctx context.Context, request RetentionRequest) (RetentionSummary, error) {
	raise := &rpc.RaiseFloorRequest{DryRun: true, Criteria: &rpc.RetentionCriteria{Rule: request.Rule, Parameters: request.Parameters,
		IdPrefix: request.IDPrefix, Shards: container.ConvertSlice(request.Shards, func(shard ShardID) uint32 { return uint32(shard) })}}
	if request.Before.IsZero() {
		raise.OlderThan = durationpb.New(request.OlderThan)
	} else {
		raise.Criteria.Before = timestamppb.New(request.Before)
	}
	plan, err := runAsOperator(ctx, c, raiseFloorProcedure, raise)
	if err != nil {
		return RetentionSummary{}, err
	}
	run := &retentionRun{RetentionRequest: request, client: c, criteria: plan.Criteria,
		summaryLock: make(chan struct{}, 1)}
	run.summary.Cutoff = plan.Criteria.Before.AsTime().Truncate(time.Millisecond)
	run.raiseFloor = memoizeRequest(func() (*rpc.RaiseFloorResponse, error) {
		return runAsOperator(ctx, c, raiseFloorProcedure, &rpc.RaiseFloorRequest{Criteria: plan.Criteria})
	})
	run.ensureIdentity = memoizeRequest(func() (uint64, error) { return c.getBackupCluster(nil).EnsureIdentity(ctx) })
	switch {
	case request.IsDryRun:
	case plan.IsArchived == (request.Directory == ""):
		return run.summary, txerror.New(CodeInvalidArgument, "rule %q has IsArchived=%t, and the directory is %q; exactly an archived rule needs one",
			request.Rule, plan.IsArchived, request.Directory)
	case plan.IsArchived:
		if err := durablefile.CheckLocalPath(request.Directory); err != nil {
			return run.summary, txerror.New(CodeInvalidArgument, "Directory: %v", err)
		}
		lock, err := archivefile.LockDirectory(request.Directory)
		if err != nil {
			return run.summary, err
		}
		defer func() { _ = lock.Close() }() // Nothing is written through it.
		if err := run.resumeSegments(ctx); err != nil {
			return run.summary, err
		}
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelShards)
	for _, cursor := range plan.Cursors {
		workers.Go(func() error { return run.followCursor(workerContext, cursor) })
	}
	err = workers.Wait()
	return run.summary, err
}

// runAsOperator runs an idempotent built-in procedure, with retries for operatorTimeout.
func runAsOperator[In, Out any](ctx context.Context, c *Client, procedure *Procedure[In, Out], input In, options ...RunOption) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	return procedure.Run(ctx, c, input, append(options, WithIdempotent())...)
}

// retentionRun is the state of one Client.FreeFinished.
type retentionRun struct {
	RetentionRequest
	client   *Client
	criteria *rpc.RetentionCriteria
	// raiseFloor runs only if there is a record to free, so a configured rule leaves an empty cluster ready for a restore.
	raiseFloor     func() (*rpc.RaiseFloorResponse, error)
	ensureIdentity func() (uint64, error)
	// summaryLock is a channel, because OnProgress may block and a wait for a sync.Mutex stops virtual time.
	summaryLock chan struct{}
	summary     RetentionSummary
}

// resumeSegments finishes the segments of an interrupted run, by the criteria of this one.
func (r *retentionRun) resumeSegments(ctx context.Context) error {
	unfinished, err := archivefile.ListUnfinished(r.Directory, r.Rule)
	for index := 0; index < len(unfinished) && err == nil; index++ {
		err = r.finishSegment(ctx, unfinished[index], true)
	}
	return err
}

// checkOrigin refuses the segment of another cluster. Its records are absent here, and would count as freed.
func (r *retentionRun) checkOrigin(ctx context.Context, segment *archivefile.Segment) error {
	createdAt, err := segment.GetCreationTime()
	if err != nil {
		return err
	}
	origin := backup.Origin{Identity: segment.Instance, CreatedAt: createdAt, Receipt: getReceiptKey(segment.GetID(), 0)}
	isContinued, err := r.client.getBackupCluster(nil).ContinuesInstance(ctx, origin)
	if err != nil || isContinued {
		return err
	}
	return txerror.New(CodeInvalidArgument, "the unfinished file %s in %s is of another cluster, and this one is not known as its restored successor; "+
		"restore a backup of that cluster first, or choose another directory", segment.GetID(), r.Directory)
}

// listing is the finished records of one segment.
type listing struct {
	batches     []archivefile.Batch
	lines       []byte
	recordCount int
}

// addPage makes one batch of a page, whose limits so bound the memory of the transaction that frees it.
func (l *listing) addPage(records []*rpc.FinishedRecord) {
	var batch archivefile.Batch
	for _, record := range records {
		batch, l.lines = append(batch, record.Token), append(append(l.lines, record.Document...), '\n')
	}
	if len(batch) > 0 {
		l.batches, l.recordCount = append(l.batches, batch), l.recordCount+len(batch)
	}
}

func (l *listing) isFull() bool {
	return l.recordCount >= maxSegmentRecords || len(l.lines) >= maxSegmentBytes || len(l.batches) >= maxSegmentBatches
}

// followCursor frees the records of one shard. It lists each segment while it frees the previous one.
func (r *retentionRun) followCursor(ctx context.Context, cursor string) error {
	frees, ctx := errgroup.WithContext(ctx)
	frees.SetLimit(1)
	for cursor != "" {
		var listed listing
		for cursor != "" && !listed.isFull() {
			page, err := runAsOperator(ctx, r.client, listFinishedProcedure, &rpc.ListFinishedRequest{Criteria: r.criteria, Cursor: cursor}, WithSnapshot())
			if err != nil {
				return cmp.Or(frees.Wait(), err)
			}
			listed.addPage(page.Records)
			cursor = page.Cursor
			r.addCounts(len(page.Records), nil)
		}
		frees.Go(func() error { return r.freeSegment(ctx, &listed) })
	}
	return frees.Wait()
}

func (r *retentionRun) freeSegment(ctx context.Context, listed *listing) error {
	if r.IsDryRun || listed.recordCount == 0 {
		return nil
	}
	if r.Directory == "" {
		_, err := r.freeRecords(ctx, nil, listed.batches)
		return err
	}
	identity, err := r.ensureIdentity()
	if err != nil {
		return err
	}
	segment := archivefile.NewSegment(r.Directory, r.Rule)
	segment.Instance = identity
	if err := r.setReceipts(ctx, segment, listed.batches, receiptUnused); err != nil {
		return err
	}
	if err := segment.WriteFiles(listed.batches, listed.lines); err != nil {
		return err
	}
	return r.finishSegment(ctx, segment, false)
}

func (r *retentionRun) getAddress(segment *archivefile.Segment, batches []archivefile.Batch) segmentAddress {
	return segmentAddress{Rule: r.Rule, ID: segment.GetID(), FirstToken: batches[0][0]}
}

func (r *retentionRun) setReceipts(ctx context.Context, segment *archivefile.Segment, batches []archivefile.Batch, state receiptState) error {
	_, err := runAsOperator(ctx, r.client, setReceiptsProcedure, receiptChange{Segment: r.getAddress(segment, batches), BatchCount: len(batches), State: state})
	return err
}

func (r *retentionRun) finishSegment(ctx context.Context, segment *archivefile.Segment, isResumed bool) error {
	var freed []archivefile.Batch
	err := segment.Finish(func(batches []archivefile.Batch) ([]archivefile.LineState, error) {
		if freed = batches; isResumed {
			if err := r.checkOrigin(ctx, segment); err != nil {
				return nil, err
			}
			if err := r.setReceipts(ctx, segment, batches, receiptReopened); err != nil {
				return nil, err
			}
		}
		return r.freeRecords(ctx, segment, batches)
	})
	if err != nil || len(freed) == 0 {
		return err
	}
	return r.setReceipts(ctx, segment, freed, receiptClosed)
}

// freeRecords reports for each token the state of its line in segment, which is nil unless the rule is archived.
func (r *retentionRun) freeRecords(ctx context.Context, segment *archivefile.Segment, batches []archivefile.Batch) ([]archivefile.LineState, error) {
	if _, err := r.raiseFloor(); err != nil {
		return nil, err
	}
	states := make([][]archivefile.LineState, len(batches))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelFrees)
	for batchIndex, tokens := range batches {
		states[batchIndex] = make([]archivefile.LineState, len(tokens))
		workers.Go(func() error {
			response, err := r.freeBatch(ctx, segment, batches, batchIndex)
			for _, index := range response.GetChangedIndexes() {
				states[batchIndex][index] = archivefile.LineObsolete
			}
			for _, index := range response.GetUnconfirmedIndexes() {
				states[batchIndex][index] = archivefile.LineUnconfirmed
			}
			r.addCounts(0, response)
			return err
		})
	}
	err := workers.Wait()
	return slices.Concat(states...), err
}

func (r *retentionRun) freeBatch(ctx context.Context, segment *archivefile.Segment, batches []archivefile.Batch, index int) (*rpc.FreeFinishedResponse, error) {
	request := &rpc.FreeFinishedRequest{Criteria: r.criteria, Tokens: batches[index]}
	if segment == nil {
		return runAsOperator(ctx, r.client, freeFinishedProcedure, request)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return runAsOperator(ctx, r.client, freeBatchProcedure, batchRequest{Segment: r.getAddress(segment, batches), BatchIndex: index, Request: encoded})
}

// addCounts accepts a nil response.
func (r *retentionRun) addCounts(finishedCount int, response *rpc.FreeFinishedResponse) {
	r.summaryLock <- struct{}{}
	defer func() { <-r.summaryLock }()
	r.summary.FinishedCount += int64(finishedCount)
	r.summary.DeletedCount += int64(response.GetDeletedCount())
	r.summary.TombstoneCount += int64(response.GetTombstoneCount())
	r.summary.KeptCount += int64(response.GetKeptCount()) + int64(len(response.GetChangedIndexes()))
	r.summary.UnconfirmedCount += int64(len(response.GetUnconfirmedIndexes()))
	if r.OnProgress != nil {
		r.OnProgress(r.Rule, r.summary.FinishedCount, -1)
	}
}

// memoizeRequest is sync.OnceValues whose concurrent callers wait on a channel, which lets virtual time advance.
func memoizeRequest[Response any](sendRequest func() (Response, error)) func() (Response, error) {
	sendOnce, lock := sync.OnceValues(sendRequest), make(chan struct{}, 1)
	return func() (Response, error) {
		lock <- struct{}{}
		defer func() { <-lock }()
		return sendOnce()
	}
}
