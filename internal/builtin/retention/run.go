package retention

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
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

// Cluster runs the procedures of Rules as an operator, with retries.
type Cluster struct {
	Backup       backup.Cluster
	RaiseFloor   func(context.Context, *rpc.RaiseFloorRequest) (*rpc.RaiseFloorResponse, error)
	ListFinished func(context.Context, *rpc.ListFinishedRequest) (*rpc.ListFinishedResponse, error)
	// FreeTokens runs Rules.FreeFinished.
	FreeTokens  func(context.Context, *rpc.FreeFinishedRequest) (*rpc.FreeFinishedResponse, error)
	SetReceipts func(context.Context, ReceiptChange) (struct{}, error)
	FreeBatch   func(context.Context, BatchRequest) (*rpc.FreeFinishedResponse, error)
}

// Options has the fields of fencetx.RetentionRequest that are no criteria.
type Options struct {
	Directory string
	IsDryRun  bool
	// OnProgress may be nil.
	OnProgress func(finishedCount int64)
}

// Summary is fencetx.RetentionSummary.
type Summary struct {
	Cutoff                                                                                    time.Time
	FinishedCount, DeletedCount, TombstoneCount, KeptCount, UnconfirmedCount, UnknownAgeCount int64
}

// FreeFinished implements fencetx.Client.FreeFinished. raise is the dry run that resolves the criteria.
func (c Cluster) FreeFinished(ctx context.Context, raise *rpc.RaiseFloorRequest, options Options) (Summary, error) {
	plan, err := c.RaiseFloor(ctx, raise)
	if err != nil {
		return Summary{}, err
	}
	r := &run{Options: options, cluster: c, criteria: plan.Criteria, summaryLock: make(chan struct{}, 1)}
	r.summary.Cutoff = plan.Criteria.Before.AsTime().Truncate(time.Millisecond)
	r.raiseFloor = memoizeRequest(func() (*rpc.RaiseFloorResponse, error) {
		if err := checkClock(plan.Criteria.Before.AsTime(), time.Now(), "the clock of this client", "correct the clocks"); err != nil {
			return nil, err
		}
		return c.RaiseFloor(ctx, &rpc.RaiseFloorRequest{Criteria: plan.Criteria})
	})
	r.ensureIdentity = memoizeRequest(func() (uint64, error) { return c.Backup.EnsureIdentity(ctx) })
	switch {
	case options.IsDryRun:
	case plan.IsArchived == (options.Directory == ""):
		return r.summary, txerror.New(txerror.InvalidArgument, "rule %q has IsArchived=%t, and the directory is %q; exactly an archived rule needs one",
			plan.Criteria.Rule, plan.IsArchived, options.Directory)
	case plan.IsArchived:
		if err := durablefile.CheckLocalPath(options.Directory); err != nil {
			return r.summary, txerror.New(txerror.InvalidArgument, "Directory: %v", err)
		}
		lock, err := archivefile.LockDirectory(options.Directory)
		if err != nil {
			return r.summary, err
		}
		defer func() { _ = lock.Close() }() // Nothing is written through it.
		if err := r.resumeSegments(ctx); err != nil {
			return r.summary, err
		}
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelShards)
	for _, cursor := range plan.Cursors {
		workers.Go(func() error { return r.followCursor(workerContext, cursor) })
	}
	err = workers.Wait()
	return r.summary, err
}

// run is the state of one Cluster.FreeFinished.
type run struct {
	Options
	cluster  Cluster
	criteria *rpc.RetentionCriteria
	// raiseFloor runs only if there is a record to free, so a configured rule leaves an empty cluster ready for a restore.
	raiseFloor     func() (*rpc.RaiseFloorResponse, error)
	ensureIdentity func() (uint64, error)
	// summaryLock is a channel, because OnProgress may block and a wait for a sync.Mutex stops virtual time.
	summaryLock chan struct{}
	summary     Summary
}

// resumeSegments finishes the segments of an interrupted run, by the criteria of this one.
func (r *run) resumeSegments(ctx context.Context) error {
	unfinished, err := archivefile.ListUnfinished(r.Directory, r.criteria.Rule)
	for index := 0; index < len(unfinished) && err == nil; index++ {
		err = r.finishSegment(ctx, unfinished[index], true)
	}
	return err
}

// checkOrigin refuses the segment of another cluster. Its records are absent here, and would count as freed.
func (r *run) checkOrigin(ctx context.Context, segment *archivefile.Segment) error {
	createdAt, err := segment.GetCreationTime()
	if err != nil {
		return err
	}
	origin := backup.Origin{Identity: segment.Instance, CreatedAt: createdAt, Receipt: getReceiptKey(segment.GetID(), 0)}
	isContinued, err := r.cluster.Backup.ContinuesInstance(ctx, origin)
	if err != nil || isContinued {
		return err
	}
	return txerror.New(txerror.InvalidArgument, "the unfinished file %s in %s is of another cluster, and this one is not known as its restored successor; "+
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
func (r *run) followCursor(ctx context.Context, cursor string) error {
	frees, ctx := errgroup.WithContext(ctx)
	frees.SetLimit(1)
	for cursor != "" {
		var listed listing
		for cursor != "" && !listed.isFull() {
			page, err := r.cluster.ListFinished(ctx, &rpc.ListFinishedRequest{Criteria: r.criteria, Cursor: cursor})
			if err != nil {
				return cmp.Or(frees.Wait(), err)
			}
			listed.addPage(page.Records)
			cursor = page.Cursor
			r.addCounts(page, nil)
		}
		frees.Go(func() error { return r.freeSegment(ctx, &listed) })
	}
	return frees.Wait()
}

func (r *run) freeSegment(ctx context.Context, listed *listing) error {
	if r.IsDryRun || listed.recordCount == 0 {
		return nil
	}
	if r.Directory == "" {
		_, err := r.freeRecords(ctx, nil, listed.batches)
		return err
	}
	// A refused run leaves no file.
	if _, err := r.raiseFloor(); err != nil {
		return err
	}
	identity, err := r.ensureIdentity()
	if err != nil {
		return err
	}
	segment := archivefile.NewSegment(r.Directory, r.criteria.Rule)
	segment.Instance = identity
	if err := r.setReceipts(ctx, segment, listed.batches, receiptUnused); err != nil {
		return err
	}
	if err := segment.WriteFiles(listed.batches, listed.lines); err != nil {
		return err
	}
	return r.finishSegment(ctx, segment, false)
}

func (r *run) getAddress(segment *archivefile.Segment, batches []archivefile.Batch) segmentAddress {
	return segmentAddress{Rule: r.criteria.Rule, ID: segment.GetID(), FirstToken: batches[0][0]}
}

func (r *run) setReceipts(ctx context.Context, segment *archivefile.Segment, batches []archivefile.Batch, state receiptState) error {
	_, err := r.cluster.SetReceipts(ctx, ReceiptChange{Segment: r.getAddress(segment, batches), BatchCount: len(batches), State: state})
	return err
}

func (r *run) finishSegment(ctx context.Context, segment *archivefile.Segment, isResumed bool) error {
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
func (r *run) freeRecords(ctx context.Context, segment *archivefile.Segment, batches []archivefile.Batch) ([]archivefile.LineState, error) {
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
			r.addCounts(nil, response)
			return err
		})
	}
	err := workers.Wait()
	return slices.Concat(states...), err
}

func (r *run) freeBatch(ctx context.Context, segment *archivefile.Segment, batches []archivefile.Batch, index int) (*rpc.FreeFinishedResponse, error) {
	request := &rpc.FreeFinishedRequest{Criteria: r.criteria, Tokens: batches[index]}
	if segment == nil {
		return r.cluster.FreeTokens(ctx, request)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return r.cluster.FreeBatch(ctx, BatchRequest{Segment: r.getAddress(segment, batches), BatchIndex: index, Request: encoded})
}

// addCounts accepts nil for either argument.
func (r *run) addCounts(page *rpc.ListFinishedResponse, response *rpc.FreeFinishedResponse) {
	r.summaryLock <- struct{}{}
	defer func() { <-r.summaryLock }()
	r.summary.FinishedCount += int64(len(page.GetRecords()))
	r.summary.UnknownAgeCount += int64(page.GetUnknownAgeCount())
	r.summary.DeletedCount += int64(response.GetDeletedCount())
	r.summary.TombstoneCount += int64(response.GetTombstoneCount())
	r.summary.KeptCount += int64(response.GetKeptCount()) + int64(len(response.GetChangedIndexes()))
	r.summary.UnconfirmedCount += int64(len(response.GetUnconfirmedIndexes()))
	if r.OnProgress != nil {
		r.OnProgress(r.summary.FinishedCount)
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
