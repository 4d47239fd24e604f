package freight

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/galloway-freight/fencetx"
)

// operationKind selects what a shard does with an operation. The values are part of the wire format.
type operationKind uint8

const (
	// operationRead reads a value into outcome.data.
	operationRead operationKind = iota + 1
	// operationCheck is operationRead without the value.
	operationCheck
	// operationReadCounter reads a counter into outcome.number.
	operationReadCounter
	// operationAdd adds number to a counter that stays at or above 0.
	operationAdd
	// operationAddRequired is operationAdd under fencetx.Required.
	operationAddRequired
	// operationAddNoWait and operationAddRequiredNoWait are those two under fencetx.NoWait.
	operationAddNoWait
	operationAddRequiredNoWait
	// operationCheckBerth is operationCheck with the berth's first open window in outcome.number.
	operationCheckBerth
	// operationClaim takes the first free window of the berth request at entryIndex of idInsert.booking.
	// outcome.number is the index of the choice at which it stopped.
	operationClaim
	// operationRelease frees the window that the berthClaim in data took.
	operationRelease
	// operationCreate creates a voyage, berth or account with the quantity number, unless it exists.
	operationCreate
	// operationAdjust is operationAdd, but creates an absent record unless number is negative.
	operationAdjust
	// operationDelete deletes a record, and writes nothing if that is absent.
	operationDelete
)

// operation is one step that a procedure sends to the shard of key.
type operation struct {
	kind operationKind
	// mayAccessOtherShards makes the operation the last of its call, whose deadline would not cover many such in turn.
	mayAccessOtherShards bool
	// entryIndex and choiceIndex identify the request's field for an error message. They are not sent.
	choiceIndex uint8
	entryIndex  int32
	key         fencetx.Key
	number      int64
	data        string
}

// outcomeStatus classifies an outcome. The values are part of the wire format.
type outcomeStatus uint8

const (
	outcomeDone outcomeStatus = iota
	outcomeAbsent
	outcomeExists
	// outcomeRefused is an Add that is out of bounds, or a claim with no free choice.
	outcomeRefused
	// outcomeConflict has the conflict's message in data, and its retry hint in number.
	outcomeConflict
	// outcomeWithdrawn follows the failure of another operation.
	outcomeWithdrawn
	// outcomeOversubscribed is outcomeConflict for fencetx.ErrOversubscribed.
	outcomeOversubscribed
	// outcomeUnknownSite comes from the caller's own node, before any operation is sent.
	outcomeUnknownSite
)

// outcome is the result of the operation at index. Business failures are outcomes, not errors, because
// only the caller can decide between them and name the request's field. The common outcome, outcomeDone
// with no number and no data, is omitted: most replies to a booking are empty.
type outcome struct {
	index  int
	status outcomeStatus
	number int64
	data   string
}

func (o *outcome) isUnknownRecord() bool {
	return o.status == outcomeAbsent || o.status == outcomeUnknownSite
}

// executeOperations runs operations with one call for each shard, all in parallel; a shard runs its
// operations in order, except that those after one with mayAccessOtherShards get another call. It returns the outcomes
// by ascending index. With an error, which is that of the first call that failed, it still returns the outcomes of the other calls.
func executeOperations(ctx context.Context, tx *fencetx.Tx, operations []operation) ([]outcome, error) {
	return executeWithID(ctx, tx, operations, nil, nil)
}

// idInsert is the insert of a request's ID, and its result.
type idInsert struct {
	key fencetx.Key
	// record is nil if there is nothing to insert, as for the claims of an amendment.
	record []byte
	// booking is zero for another kind of request.
	booking Booking
	// isRequired reports that the whole transaction fails with the insert, or with a claim of booking.
	isRequired bool
	fencetx.Insertion
}

// executeWithID is executeOperations with the insert id, unless that is nil, in the same round. The outcomes
// reuse the memory of buffer, which may be nil.
func executeWithID(ctx context.Context, tx *fencetx.Tx, operations []operation, id *idInsert, buffer []outcome) ([]outcome, error) {
	f := fanOutPool.Get().(*fanOut)
	defer func() {
		f.batch.Reset(nil)
		f.tx, f.operations, f.id, f.claim = nil, nil, nil, berthClaim{}
		fanOutPool.Put(f)
	}()
	f.tx, f.id = tx, id
	if failedIndex, err := f.queueSteps(tx, operations); isUnknownSite(err) {
		return []outcome{{index: failedIndex, status: outcomeUnknownSite}}, nil
	} else if err != nil {
		return nil, err
	}
	hasInsert := id != nil && id.record != nil
	if hasInsert {
		f.batch.QueueInsert(id.key, id.record, getLockOptions(false, id.isRequired)...)
	}
	f.batch.Run(ctx)
	var insertErr error
	if hasInsert {
		id.Insertion, insertErr = f.batch.GetInsertion(f.stepCount)
	}
	outcomes, err := f.collectOutcomes(buffer[:0])
	err = selectError(err, f.runLongFallbacks(ctx, tx, outcomes))
	return outcomes, selectError(insertErr, err)
}

const (
	// maxRoundOperations keeps a call of executeProcedure below the limit of an input, with names of any length.
	maxRoundOperations = 3000
	// maxParallelRounds covers the fallback records of a full page of the largest bookings.
	maxParallelRounds = 16
)

// readValues is executeOperations with an outcome for every operation, and for any number of those.
func readValues(ctx context.Context, tx *fencetx.Tx, reads []operation) ([]outcome, error) {
	values := make([]outcome, len(reads))
	err := runRounds(ctx, tx, len(reads), func(ctx context.Context, tx *fencetx.Tx, start, end int) error {
		outcomes, err := executeOperations(ctx, tx, reads[start:end])
		for _, result := range outcomes {
			result.index += start
			values[result.index] = result
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return values, nil
}

// runRounds calls runRound with the bounds of each maxRoundOperations of operationCount operations. Several rounds run in
// parallel children of tx, because their round trips would add up to more than a deadline.
func runRounds(ctx context.Context, tx *fencetx.Tx, operationCount int, runRound func(ctx context.Context, tx *fencetx.Tx, start, end int) error) (err error) {
	if operationCount > 0 && operationCount <= maxRoundOperations {
		return runRound(ctx, tx, 0, operationCount)
	}
	for next := 0; next < operationCount && err == nil; {
		var children []*fencetx.Future[struct{}]
		for ; next < operationCount && len(children) < maxParallelRounds; next += maxRoundOperations {
			start, end := next, min(next+maxRoundOperations, operationCount)
			children = append(children, tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return runRound(ctx, tx, start, end) }))
		}
		for _, child := range children {
			_, childErr := child.Wait(ctx)
			err = cmp.Or(err, childErr)
		}
	}
	return err
}

// fanOut is the reusable memory of executeOperations.
type fanOut struct {
	tx    *fencetx.Tx
	batch fencetx.Batch
	steps []step
	// stepCount also counts the fallbacks.
	stepCount  int
	operations []operation
	id         *idInsert
	// claim and holder are the fallback's input and the inserted value of the latest claim.
	claim  berthClaim
	holder []byte
	// input encodes the operations at inputIndexes.
	input        operationList
	inputIndexes []int32
}

var fanOutPool = sync.Pool{New: func() any { return &fanOut{} }}

// step describes a step of the batch: one operation, or a call of executeProcedure.
type step struct {
	operationIndex, batchIndex int32
	// kind is 0 for a call.
	kind operationKind
	// hasFallback reports that the batch has a second step for a claim.
	hasFallback bool
}

// isUnknownSite reports whether err, a result of Locate, proves that the site does not exist.
func isUnknownSite(err error) bool { return errors.Is(err, fencetx.ErrInvalidArgument) }

// queueSteps adds the steps of operations, or returns the index and the error of the first one that Tx.Locate refuses.
func (f *fanOut) queueSteps(tx *fencetx.Tx, operations []operation) (failedIndex int, err error) {
	// Each entry has the shard in its upper half and the operation's index in its lower half.
	order := make([]uint64, 0, 64)
	for index := range operations {
		shard, err := tx.Locate(operations[index].key)
		if err != nil {
			return index, err
		}
		order = append(order, uint64(shard)<<32|uint64(index))
	}
	slices.Sort(order)

	f.batch.Reset(tx)
	f.steps, f.stepCount, f.operations, f.input.source = slices.Grow(f.steps[:0], len(order)), 0, operations, f
	for len(order) > 0 {
		count, needsProcedure := 0, false
		for ; count < len(order) && order[count]>>32 == order[0]>>32; count++ {
			needsProcedure = needsProcedure || operations[int32(order[count])].kind > operationClaim
		}
		f.queueShard(order[:count], needsProcedure || count >= fencetx.MaxSequenceLength)
		order = order[count:]
	}
	return 0, nil
}

// queueShard adds the operations of one shard as a sequence, or as a call of executeProcedure. A claim is never
// part of such a call, and ends its sequence.
func (f *fanOut) queueShard(entries []uint64, needsProcedure bool) {
	f.inputIndexes = f.inputIndexes[:0]
	// Leading refunds stay operations, which the node recognizes if their counter is scarce.
	isSequenceOpen, hasOnlyRefunds := false, true
	for _, entry := range entries {
		op := &f.operations[int32(entry)]
		added := step{operationIndex: int32(entry), kind: op.kind}
		hasOnlyRefunds = hasOnlyRefunds && op.kind == operationAdd && op.number > 0
		isStep := op.kind == operationClaim || !needsProcedure || hasOnlyRefunds && len(entries) < fencetx.MaxSequenceLength
		if isSequenceOpen && isStep {
			f.batch.ContinueSequence()
		}
		switch {
		case op.kind == operationClaim:
			added.hasFallback = f.queueClaim(op)
		case !isStep:
			isSequenceOpen = false
			f.inputIndexes = append(f.inputIndexes, int32(entry))
			if op.mayAccessOtherShards {
				f.queuePendingCall()
			}
			continue
		default:
			queueOperation(&f.batch, op)
		}
		f.addStep(added)
		isSequenceOpen = op.kind != operationClaim
	}
	f.queuePendingCall()
}

// queuePendingCall adds a call of executeProcedure for the operations at inputIndexes, if there are any.
func (f *fanOut) queuePendingCall() {
	if len(f.inputIndexes) > 0 {
		executeProcedure.Queue(&f.batch, f.operations[f.inputIndexes[0]].key, &f.input)
		f.addStep(step{})
		f.inputIndexes = f.inputIndexes[:0]
	}
}

func (f *fanOut) addStep(added step) {
	added.batchIndex = int32(f.stepCount)
	f.steps = append(f.steps, added)
	f.stepCount++
	if added.hasFallback {
		f.stepCount++
	}
}

func (f *fanOut) collectOutcomes(outcomes []outcome) ([]outcome, error) {
	var firstErr error
	for _, s := range f.steps {
		var result outcome
		var err error
		switch batchIndex := int(s.batchIndex); s.kind {
		case 0:
			output, callErr := executeProcedure.GetOutput(&f.batch, batchIndex)
			d := decoder{data: string(output)}
			for d.data != "" {
				outcomes = append(outcomes, d.readOutcome(len(f.operations)-1))
			}
			err = cmp.Or(callErr, d.finishDecoding("outcome list"))
		case operationClaim:
			result, err = getClaimOutcome(&f.batch, batchIndex, s.hasFallback, f.id.booking.ID)
		default:
			result, err = getStepOutcome(&f.batch, batchIndex, s.kind)
		}
		if result != (outcome{}) {
			result.index = int(s.operationIndex)
			outcomes = append(outcomes, result)
		}
		firstErr = selectError(firstErr, err)
	}
	slices.SortFunc(outcomes, func(left, right outcome) int { return left.index - right.index })
	return outcomes, firstErr
}

// operationList is the input of executeProcedure. The caller sets source, and the callee gets encoded.
type operationList struct {
	source  *fanOut
	encoded string
}

func (l operationList) AppendBinary(data []byte) ([]byte, error) {
	previousSite := ""
	for _, index := range l.source.inputIndexes {
		op := &l.source.operations[index]
		data, previousSite = appendOperation(data, int(index), op, previousSite), op.key.Site
	}
	return data, nil
}

func (l *operationList) UnmarshalBinary(data []byte) error {
	l.encoded = string(data)
	return nil
}

// siteFlag marks the kind of an operation whose site differs from that of the previous one in its call.
const siteFlag = 0x80

func appendOperation(data []byte, index int, op *operation, previousSite string) []byte {
	if op.key.Site == previousSite {
		data = append(data, byte(op.kind))
	} else {
		data = appendString(append(data, byte(op.kind)|siteFlag), op.key.Site)
	}
	data = appendString(appendIndex(data, index), op.key.Name)
	return appendString(binary.AppendVarint(data, op.number), op.data)
}

// readOperation replaces op, which is the previous operation of the call or zero, with the next one.
func (d *decoder) readOperation(op *operation) (index int) {
	kind := d.readByte()
	if kind&siteFlag != 0 {
		op.key.Site = d.readString()
	}
	op.kind = operationKind(kind &^ siteFlag)
	index = d.readIndex(math.MaxInt32)
	op.key.Name, op.number, op.data = d.readString(), d.readInt(), d.readString()
	return index
}

func appendOutcome(data []byte, result outcome) []byte {
	data = append(appendIndex(data, result.index), byte(result.status))
	return appendString(binary.AppendVarint(data, result.number), result.data)
}

func (o *outcome) AppendBinary(data []byte) ([]byte, error) { return appendOutcome(data, *o), nil }

func (o *outcome) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	*o = d.readOutcome(0)
	return d.finishDecoding("outcome")
}

func (d *decoder) readOutcome(maxIndex int) outcome {
	return outcome{index: d.readIndex(maxIndex), status: outcomeStatus(d.readByte()), number: d.readInt(), data: d.readString()}
}
