package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	exportMessageBytes   = 256 << 10
	setAsidePollInterval = 20 * time.Millisecond
)

// A receipt is a hash that names one immutable part of what a discard deletes: a set-aside replica, the directory, or the
// gaps of a shard. A complete export ends with its receipts, and the command confirms them once its file is durable.

func computeReceipt(fields ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", fields))
	return binary.LittleEndian.Uint64(sum[:])
}

func getDirectoryReceipt(state generation.State) uint64 {
	return computeReceipt(state.Generation, state.Token)
}

// receiptSet has the receipts that were confirmed to this process.
type receiptSet struct {
	mutex  sync.Mutex
	sorted []uint64
}

func (s *receiptSet) listReceipts() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sorted
}

func (s *receiptSet) addReceipts(receipts []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sorted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.sorted, receipts))))
}

func (s *receiptSet) removeReceipt(receipt uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sorted = slices.DeleteFunc(slices.Clone(s.sorted), func(other uint64) bool { return other == receipt })
}

func (d *directoryService) ConfirmExport(_ context.Context,
	request *connect.Request[adminv1.ConfirmExportRequest]) (*connect.Response[adminv1.ConfirmExportResponse], error) {
	d.server.exportReceipts.addReceipts(request.Msg.Receipts)
	return connect.NewResponse(&adminv1.ConfirmExportResponse{}), nil
}

// waitForSetAside returns once the node has copied every replica that it must set aside. It gives up early enough for
// its error to reach the caller.
func (s *Server) waitForSetAside(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
		defer cancel()
	}
	for groups := s.getEngine().ListSetAsideDue(); len(groups) > 0; groups = s.getEngine().ListSetAsideDue() {
		select {
		case <-time.After(setAsidePollInterval):
		case <-ctx.Done():
			return fmt.Errorf("node %s is still setting aside its replica of %s; repeat the command later", s.config.Name, s.getGroupName(groups[0]))
		}
	}
	return nil
}

func (d *directoryService) ExportReplicas(ctx context.Context, _ *connect.Request[adminv1.ExportReplicasRequest],
	stream *connect.ServerStream[adminv1.ExportReplicasResponse]) error {
	if !d.mutex.TryLock() {
		return errDirectoryBusy
	}
	defer d.mutex.Unlock()
	// A Send may wait for the client without a limit, so the goroutine that holds the storage makes none.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	messages := make(chan *adminv1.ExportReplicasResponse)
	var exportErr error
	go func() {
		defer close(messages)
		exportErr = d.server.exportReplicas(ctx, cancel, func(message *adminv1.ExportReplicasResponse) error {
			select {
			case messages <- message:
				return context.Cause(ctx)
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}()
	for message := range messages {
		if err := stream.Send(message); err != nil {
			cancel(err)
		}
	}
	if err := cmp.Or(context.Cause(ctx), exportErr); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return nil
}

// interruptExport ends an export of the directory, which would keep the whole cluster frozen.
func (s *Server) interruptExport() {
	if cancel := s.cancelExport.Load(); cancel != nil {
		(*cancel)(errors.New("a forced recovery has interrupted the export"))
	}
}

func (s *Server) exportReplicas(ctx context.Context, cancel context.CancelCauseFunc, send func(*adminv1.ExportReplicasResponse) error) error {
	if err := s.waitForSetAside(ctx); err != nil {
		return err
	}
	var receipts []uint64
	config := s.engineConfig
	config.Topology = s.GetTopology()
	replicas, err := s.directory.ListSetAside()
	if s.lifecycle.GetState().Phase != generation.PhaseActive {
		// With a cached report, status and recover need no storage to inspect the node.
		_, _ = s.runRecoveryStep(ctx, recovery.Step{})
		s.cancelExport.Store(&cancel)
		err = errors.Join(err, s.WithStorage(ctx, func(log storage.Log, store storage.Store) error {
			config.Log, config.Store = log, store
			receipts = append(receipts, getDirectoryReceipt(s.lifecycle.GetState()))
			return s.sendItems(0, send, func(visit engine.ExportVisitor) error { return engine.ExportReplicas(config, visit) })
		}))
		s.cancelExport.Store(nil)
	} else if err == nil && len(replicas) == 0 {
		err = fmt.Errorf("node %s serves and has no set-aside replica; use the backup command", s.config.Name)
	}
	for _, replica := range replicas {
		receipts = append(receipts, computeReceipt(replica))
		err = errors.Join(err, s.directory.ReadSetAside(replica, func(store storage.Store) error {
			config.Store = store
			return s.sendItems(replica.Number, send, func(visit engine.ExportVisitor) error {
				return engine.ExportSetAsideReplica(config, replica.Group, visit)
			})
		}))
	}
	if err != nil {
		return err
	}
	return send(&adminv1.ExportReplicasResponse{Receipts: receipts})
}

// sendItems passes the items of export to send, also if export fails.
func (s *Server) sendItems(setAsideNumber int, send func(*adminv1.ExportReplicasResponse) error, export func(engine.ExportVisitor) error) error {
	message, byteCount := &adminv1.ExportReplicasResponse{}, 0
	err := export(func(group ident.GroupID, item inspection.ExportedItem) error {
		converted := s.convertExportedItem(group, item)
		converted.SetAsideNumber = uint32(setAsideNumber)
		message.Items = append(message.Items, converted)
		byteCount += proto.Size(converted)
		if byteCount < exportMessageBytes {
			return nil
		}
		full := message
		message, byteCount = &adminv1.ExportReplicasResponse{}, 0
		return send(full)
	})
	return errors.Join(err, send(message))
}

func (s *Server) convertExportedItem(group ident.GroupID, item inspection.ExportedItem) *adminv1.ExportedItem {
	result := &adminv1.ExportedItem{
		Kind: item.Kind, Group: s.getGroupName(group), Delta: item.Delta, CommitTimestamp: int64(item.Timestamp),
	}
	if item.Kind != inspection.KindRecord {
		result.TransactionId = item.Transaction.String()
	}
	if item.Kind == inspection.KindIntent {
		result.Owner = item.Owner.String()
	}
	if item.Key != nil {
		result.Key = s.convertKey(group, *item.Key)
	}
	switch {
	case item.Value == nil:
	case item.Value.Kind == protocol.ValueAbsent:
		result.Content = &adminv1.ExportedItem_IsDeletion{IsDeletion: true}
	case item.Value.Kind == protocol.ValueCounter:
		result.Content = &adminv1.ExportedItem_Counter{Counter: item.Value.Counter}
	default:
		result.Content = &adminv1.ExportedItem_Value{Value: item.Value.Bytes}
	}
	return result
}
