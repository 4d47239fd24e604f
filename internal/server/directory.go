package server

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const exportMessageBytes = 256 << 10

var errDirectoryBusy = connect.NewError(connect.CodeUnavailable, errors.New("another export or discard is running"))

// directoryService implements adminv1.DirectoryServiceHandler.
type directoryService struct {
	server *Server
	// mutex is held during each call. No caller waits for it.
	mutex sync.Mutex
}

func (s *Server) getDirectoryStatus() *adminv1.DirectoryStatus {
	state := s.lifecycle.GetState()
	replicas, err := s.directory.ListSetAside()
	status := &adminv1.DirectoryStatus{
		Generation: state.Generation.String(), GenerationCounter: state.Generation.Counter, Phase: string(state.Phase),
		SetAsideReplicas: container.ConvertSlice(replicas, s.convertSetAside),
	}
	addProblem := func(format string, arguments ...any) {
		status.Problems = append(status.Problems, s.config.Name+" "+fmt.Sprintf(format, arguments...))
	}
	if state.Phase != generation.PhaseActive {
		addProblem("does not serve: %s", state.DescribePhase())
	}
	if err != nil {
		addProblem("cannot list its set-aside replicas: %v", err)
	}
	for _, replica := range status.SetAsideReplicas {
		addProblem("has set aside a replica of %s, which may have commits that the group lacks; "+
			"save it with `fencetx export-replicas`, then run `fencetx discard`", replica.Group)
	}
	status.Problems = append(status.Problems, s.listTokenProblems()...)
	s.addGaps(status)
	return status
}

func (s *Server) convertSetAside(replica storage.SetAsideReplica) *adminv1.SetAsideReplica {
	return &adminv1.SetAsideReplica{
		Number: uint32(replica.Number), Group: s.getGroupName(replica.Group), LastTerm: replica.Term, LastIndex: replica.Index,
	}
}

func (d *directoryService) Discard(ctx context.Context,
	request *connect.Request[adminv1.DiscardRequest]) (*connect.Response[adminv1.DiscardResponse], error) {
	if !d.mutex.TryLock() {
		return nil, errDirectoryBusy
	}
	defer d.mutex.Unlock()
	response, err := d.server.discardData(ctx, request.Msg.AcceptLoss)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(response), nil
}

func (s *Server) discardData(ctx context.Context, acceptsLoss bool) (*adminv1.DiscardResponse, error) {
	state := s.lifecycle.GetState()
	replicas, err := s.directory.ListSetAside()
	response := &adminv1.DiscardResponse{
		Node: s.config.Name, EmptiesDirectory: state.Phase != generation.PhaseActive,
		SetAsideReplicas: container.ConvertSlice(replicas, s.convertSetAside),
	}
	if response.EmptiesDirectory {
		err = errors.Join(err, recovery.CheckDiscard(s.GetTopology(), s.config.ID, state,
			func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
				return s.broadcastRecoveryStep(ctx, nodes, step)
			}))
	}
	if err != nil || !acceptsLoss {
		return response, err
	}
	s.logger.Warn("an operator discards data", "empties_directory", response.EmptiesDirectory, "set_aside_count", len(replicas))
	for _, replica := range replicas {
		err = errors.Join(err, s.directory.DeleteSetAside(replica))
	}
	if err == nil && response.EmptiesDirectory {
		err = s.runInStandby(ctx, func() error { return s.lifecycle.Discard(s.directory.Erase) })
	}
	return response, err
}

func (d *directoryService) ExportReplicas(ctx context.Context, _ *connect.Request[adminv1.ExportReplicasRequest],
	stream *connect.ServerStream[adminv1.ExportReplicasResponse]) error {
	if !d.mutex.TryLock() {
		return errDirectoryBusy
	}
	defer d.mutex.Unlock()
	s := d.server
	replicas, err := s.directory.ListSetAside()
	if s.lifecycle.GetState().Phase != generation.PhaseActive {
		err = errors.Join(err, s.WithStorage(ctx, func(log storage.Log, store storage.Store) error {
			return s.exportStorage(log, store, 0, stream.Send)
		}))
	} else if err == nil && len(replicas) == 0 {
		err = fmt.Errorf("node %s serves and has no set-aside replica; use the backup command", s.config.Name)
	}
	for _, replica := range replicas {
		err = errors.Join(err, s.directory.ReadSetAside(replica, func(store storage.Store) error {
			return s.exportStorage(consensus.OpenSetAsideLog(store), store, replica.Number, stream.Send)
		}))
	}
	if err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return nil
}

func (s *Server) exportStorage(log storage.Log, store storage.Store, setAsideNumber int,
	send func(*adminv1.ExportReplicasResponse) error) error {
	config, message, byteCount := s.engineConfig, &adminv1.ExportReplicasResponse{}, 0
	config.Topology, config.Log, config.Store = s.GetTopology(), log, store
	err := engine.ExportReplicas(config, func(group ident.GroupID, item inspection.ExportedItem) error {
		converted := s.convertExportedItem(group, item)
		converted.SetAsideNumber = uint32(setAsideNumber)
		message.Items = append(message.Items, converted)
		byteCount += proto.Size(converted)
		if byteCount < exportMessageBytes {
			return nil
		}
		defer message.Reset()
		byteCount = 0
		return send(message)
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
