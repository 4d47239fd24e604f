package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

var errDirectoryBusy = connect.NewError(connect.CodeUnavailable, errors.New("another export or discard is running"))

// directoryService implements adminv1.DirectoryServiceHandler.
type directoryService struct {
	server *Server
	// mutex is held during each call. No caller waits for it.
	mutex sync.Mutex
}

func (s *Server) getDirectoryStatus() *adminv1.DirectoryStatus {
	state, dueGroups := s.lifecycle.GetState(), s.getEngine().ListSetAsideDue()
	replicas, err := s.directory.ListSetAside()
	status := &adminv1.DirectoryStatus{
		Generation: state.Generation.String(), GenerationCounter: state.Generation.Counter, Phase: string(state.Phase),
		SetAsideReplicas: container.ConvertSlice(replicas, s.convertSetAside), ExportReceipts: s.exportReceipts.listReceipts(),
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
	for _, group := range dueGroups {
		addProblem("is setting aside its replica of %s; `fencetx export-replicas` waits for that", s.getGroupName(group))
	}
	for _, replica := range status.SetAsideReplicas {
		addProblem("has set aside a replica of %s, which may have commits that the group lacks; "+
			"save it with `fencetx export-replicas`, then run `fencetx discard`", replica.Group)
	}
	status.Problems = append(status.Problems, s.listDiskProblems()...)
	status.Problems = append(status.Problems, s.listTokenProblems()...)
	status.Problems = append(status.Problems, s.crashes.ListProblems()...)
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
	response, err := d.server.discardData(ctx, request.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(response), nil
}

func (s *Server) discardData(ctx context.Context, request *adminv1.DiscardRequest) (*adminv1.DiscardResponse, error) {
	if err := s.waitForSetAside(ctx); err != nil {
		return nil, err
	}
	state := s.lifecycle.GetState()
	replicas, err := s.directory.ListSetAside()
	response := &adminv1.DiscardResponse{
		Node: s.config.Name, EmptiesDirectory: state.Phase != generation.PhaseActive,
		SetAsideReplicas: container.ConvertSlice(replicas, s.convertSetAside),
	}
	if response.EmptiesDirectory {
		err = errors.Join(err, recovery.CheckDiscard(s.GetTopology(), s.config.ID, state,
			func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
				return s.broadcastRecoveryStep(ctx, nodes, nil, step)
			}))
	}
	if err == nil && request.AcceptLoss && !request.WithoutExport {
		err = s.checkExported(state, replicas)
	}
	if err != nil || !request.AcceptLoss {
		return response, err
	}
	s.logger.Warn("an operator discards data", "empties_directory", response.EmptiesDirectory, "set_aside_count", len(replicas))
	for _, replica := range replicas {
		// A later copy may get the same number.
		s.exportReceipts.removeReceipt(computeReceipt(replica))
		err = errors.Join(err, s.directory.DeleteSetAside(replica))
	}
	if err == nil && response.EmptiesDirectory {
		err = s.runInStandby(ctx, func() error {
			if getDirectoryReceipt(s.lifecycle.GetState()) != getDirectoryReceipt(state) {
				return errors.New("a recovery has changed the data directory during the command, so it was not emptied")
			}
			return s.lifecycle.Discard(s.directory.Erase)
		})
	}
	return response, err
}

// checkExported fails unless complete exports have named replicas and, unless it is active, the directory with state.
func (s *Server) checkExported(state generation.State, replicas []storage.SetAsideReplica) error {
	var missing []string
	receipts := s.exportReceipts.listReceipts()
	if state.Phase != generation.PhaseActive && !state.IsEmpty() && !slices.Contains(receipts, getDirectoryReceipt(state)) {
		missing = append(missing, "the data directory")
	}
	for _, replica := range replicas {
		if !slices.Contains(receipts, computeReceipt(replica)) {
			missing = append(missing, "the set-aside replica of "+s.getGroupName(replica.Group))
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("nothing was deleted, because no complete export since the start of node %s has %s; run export-replicas, "+
			"or add --without-export to give that data up", s.config.Name, strings.Join(missing, ", "))
	}
	return nil
}
