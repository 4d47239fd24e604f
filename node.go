package fencetx

import (
	"context"
	"errors"
	"net/http"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/server"
	"github.com/galloway-freight/fencetx/internal/server/service"
)

// Application is the code that a node hosts. Both fields may be nil.
type Application struct {
	Registry *Registry
	// Mount adds the application's own HTTP or Connect handlers to the node's client port. client runs
	// transactions at this node without a network round trip. Mount runs once, before the port opens.
	//
	// The handlers receive only requests with the application right. Pass client a request's context, so
	// that a handle works only for the credential that began its transaction.
	Mount func(mux *http.ServeMux, client *Client)
}

// Node is a running member of a cluster.
type Node struct {
	server  *server.Server
	service *service.Service
	client  *Client
	// stopped is closed once the node and its clients have stopped; err is then final.
	stopped chan struct{}
	err     error
}

// StartNode starts the node that the file at configPath describes. It returns once the client port
// listens, which may be before the cluster can commit. ctx limits only this call.
func StartNode(ctx context.Context, configPath string, application Application) (*Node, error) {
	nodeConfig, err := config.LoadNode(configPath)
	if err != nil {
		return nil, err
	}
	runtime, err := server.Start(nodeConfig, newHost(application.Registry, nodeConfig.Live.GetTopology).getProcedures())
	if err != nil {
		return nil, err
	}
	n := &Node{
		server:  runtime,
		service: service.New(runtime, nodeConfig, application.Registry.copyPolicy(), runtime.GetBudget()),
		client:  &Client{dispatcher: dispatch.Local{Submitter: runtime}, getLayout: runtime.GetTopology},
		stopped: make(chan struct{}),
	}
	go func() {
		defer close(n.stopped)
		n.err = runtime.Wait()
		n.client.renewer.stopRenewals()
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
func (n *Node) GetClient() *Client { return n.client }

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
