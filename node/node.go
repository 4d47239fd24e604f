// Package node runs a member of a fencetx cluster inside a process. A program that only connects to a
// cluster does not import it, and so links neither the engine nor its storage.
package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/procedurebinding"
	"github.com/galloway-freight/fencetx/internal/server"
	"github.com/galloway-freight/fencetx/internal/server/service"
)

// Node is a running member of a cluster.
type Node struct {
	server  *server.Server
	service *service.Service
	client  *fencetx.Client
	// stopped is closed once the node and its clients have stopped; err is then final.
	stopped chan struct{}
	err     error
}

// Start starts the node that the file at configPath describes. It returns once the client port
// listens, which may be before the cluster can commit. ctx limits only this call.
//
// While a node runs, a second process of the same executable has the crash output of this one, and tells the cluster which
// procedure has caused a crash. A later call of debug.SetCrashOutput ends that.
func Start(ctx context.Context, configPath string, application fencetx.Application) (*Node, error) {
	nodeConfig, err := config.LoadNode(configPath)
	if err != nil {
		return nil, err
	}
	policy := procedurebinding.CopyPolicy(application.Registry)
	if err := checkRetention(nodeConfig.Retention, policy.ExpirableRules); err != nil {
		return nil, fmt.Errorf("%s: %w", configPath, err)
	}
	runtime, err := server.Start(nodeConfig, procedurebinding.BindProcedures(application.Registry, nodeConfig.Live.GetTopology), policy)
	if err != nil {
		return nil, err
	}
	runtime.DescribeApplication(server.Application{Version: strings.ToValidUTF8(application.Version, "?"), AttributeChecks: policy.AttributeChecks})
	transactions := service.New(runtime, nodeConfig, policy, runtime.GetBudget(), runtime.GetBatchSchedule())
	transactions.Audit = runtime.GetAuditLog()
	client, stopRenewals := procedurebinding.NewClient(transactions.NewLocalDispatcher(), runtime.GetTopology, runtime.GetInstance)
	n := &Node{
		server:  runtime,
		service: transactions,
		client:  client,
		stopped: make(chan struct{}),
	}
	n.service.IsSlow, n.service.GetInstance = runtime.IsSlow, runtime.GetInstance
	retentionContext, stopRetention := context.WithCancel(context.Background())
	var retentionRuns sync.WaitGroup
	for rule, retention := range nodeConfig.Retention {
		retentionRuns.Go(func() { n.expireRecords(retentionContext, rule, retention.Duration) })
	}
	go func() {
		defer close(n.stopped)
		n.err = runtime.Wait()
		stopRetention()
		retentionRuns.Wait()
		stopRenewals()
		n.service.Close()
	}()
	mux := http.NewServeMux()
	n.service.Mount(mux)
	if application.Mount != nil {
		application.Mount(mux, n.client)
	}
	if err = ctx.Err(); err == nil {
		err = runtime.Serve(mux)
	}
	if err != nil {
		// The node has no clients to drain, and a cancelled context stops it at once.
		stopContext, cancel := context.WithCancel(ctx)
		cancel()
		return nil, errors.Join(err, n.Shutdown(stopContext))
	}
	return n, nil
}

// GetClient returns a Client that submits requests to this node without a connection. It does not
// fail over.
func (n *Node) GetClient() *fencetx.Client { return n.client }

// Wait blocks until the node has stopped. It returns nil after Shutdown, and otherwise the fault,
// such as a failed disk write, that stopped the node.
func (n *Node) Wait() error {
	<-n.stopped
	return n.err
}

// Shutdown moves clients and leaderships to other nodes, waits for running transactions, and stops
// the node. It stops at once when ctx ends. No commit depends on a graceful shutdown.
func (n *Node) Shutdown(ctx context.Context) error {
	n.service.Drain()
	err := n.server.Shutdown(ctx)
	<-n.stopped
	return err
}
