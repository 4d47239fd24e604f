package retention

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// A record's state does not show who has freed it, so each batch of an archive's file has a receipt: a metadata record that
// the run opens before it writes the file, and closes after it has removed the manifest.
//
// Invariant: a batch frees records only in the transaction that stores its response in an open receipt. So every repeat gets
// that response, and a delayed request has no effect.

// receiptState is the first byte of a receipt. Its values are part of the disk format.
type receiptState byte

const (
	// receiptClosed is stored as no record.
	receiptClosed receiptState = iota
	// receiptUnused proves that the batch has freed nothing.
	receiptUnused
	// receiptReopened proves nothing: the manifest has outlived its receipt, as it does at a restore.
	receiptReopened
	// receiptAnswered is followed by an rpc.FreeFinishedResponse.
	receiptAnswered
)

// segmentAddress locates the receipts of a segment. They share the shard of its first record, and so any loss of its commits.
// A split leaves them at its source.
type segmentAddress struct {
	Rule, ID   string
	FirstToken []byte
}

// ReceiptChange opens or closes the receipts of a segment.
type ReceiptChange struct {
	Segment    segmentAddress
	BatchCount int
	State      receiptState
}

// BatchRequest has an encoded rpc.FreeFinishedRequest.
type BatchRequest struct {
	Segment    segmentAddress
	BatchIndex int
	Request    []byte
}

// receipt is one that a transaction has locked.
type receipt struct {
	shard    ident.GroupID
	key      protocol.Key
	state    receiptState
	response *rpc.FreeFinishedResponse
}

func getReceiptKey(segmentID string, batchIndex int) protocol.Key {
	return protocol.Key{Space: protocol.SpaceMetadata, Name: fmt.Sprintf("receipt/%s/%d", segmentID, batchIndex)}
}

func (rules Rules) lockReceipt(ctx context.Context, tx Transaction, segment segmentAddress, batchIndex int) (receipt, error) {
	rule, _, err := rules.resolveCriteria(tx, &rpc.RetentionCriteria{Rule: segment.Rule})
	if err != nil {
		return receipt{}, err
	}
	first, err := rule.decodeToken(segment.FirstToken)
	if err != nil {
		return receipt{}, err
	}
	shard, err := keyspace.LocateShard(tx.GetLayout(), first.Site, "", rule.getKey(first.ID).Name)
	if err != nil {
		return receipt{}, tx.ConfirmKeyError(first.Site, err)
	}
	key := getReceiptKey(segment.ID, batchIndex)
	for _, owner := range keyspace.ListFormerOwners(tx.GetLayout(), shard) {
		stored, err := tx.AccessRecord(ctx, owner, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
		if err != nil {
			return receipt{}, err
		}
		if len(stored.Bytes) > 0 {
			r := receipt{shard: owner, key: key, state: receiptState(stored.Bytes[0]), response: &rpc.FreeFinishedResponse{}}
			return r, proto.Unmarshal(stored.Bytes[1:], r.response)
		}
	}
	return receipt{shard: shard, key: key}, nil
}

func (r receipt) putState(ctx context.Context, tx Transaction, state receiptState, response *rpc.FreeFinishedResponse) (err error) {
	var value protocol.Value
	if state != receiptClosed {
		value.Kind = protocol.ValueBytes
		value.Bytes, err = proto.MarshalOptions{}.MarshalAppend([]byte{byte(state)}, response)
	}
	if err == nil {
		_, err = tx.AccessRecord(ctx, r.shard, protocol.Operation{Kind: protocol.OperationPut, Key: r.key, Value: value})
	}
	return err
}

// SetReceipts opens only a closed receipt. It does not close one whose response has removed a document from its file, so
// that not even a delayed opening lets the batch free that record.
func (rules Rules) SetReceipts(ctx context.Context, tx Transaction, change ReceiptChange) (struct{}, error) {
	if change.BatchCount > protocol.MaxRunningChildren {
		return struct{}{}, txerror.New(txerror.InvalidArgument, "BatchCount %d is above the limit %d", change.BatchCount, protocol.MaxRunningChildren)
	}
	return struct{}{}, tx.RunChildren(ctx, change.BatchCount, func(ctx context.Context, tx Transaction, index int) error {
		r, err := rules.lockReceipt(ctx, tx, change.Segment, index)
		if err != nil || (r.state == receiptClosed) == (change.State == receiptClosed) || len(r.response.GetChangedIndexes()) > 0 {
			return err
		}
		return r.putState(ctx, tx, change.State, nil)
	})
}

// FreeBatch is FreeFinished under a receipt.
func (rules Rules) FreeBatch(ctx context.Context, tx Transaction, batch BatchRequest) (*rpc.FreeFinishedResponse, error) {
	request := &rpc.FreeFinishedRequest{}
	if err := proto.Unmarshal(batch.Request, request); err != nil {
		return nil, txerror.New(txerror.InvalidArgument, "Request is malformed: %v", err)
	}
	r, err := rules.lockReceipt(ctx, tx, batch.Segment, batch.BatchIndex)
	switch {
	case err != nil || r.state == receiptAnswered:
		return r.response, err
	case r.state == receiptClosed:
		return nil, txerror.New(txerror.InvalidArgument, "%.200s is closed, because another run has finished that file", r.key.Name)
	}
	response, err := rules.callShards(ctx, tx, request, r.state == receiptUnused)
	if err != nil {
		return nil, err
	}
	return response, r.putState(ctx, tx, receiptAnswered, response)
}
