// Package admin holds the client of a node's operator service, and gathers the status of a cluster
// from its nodes. Package server implements the service.
//
// Every error of a Client is a *txerror.Error. Nothing here needs a quorum.
package admin

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
	"github.com/galloway-freight/fencetx/txerror"
)

// plainHTTPClient is shared, so a Client is cheap to create and needs no Close.
var plainHTTPClient = &http.Client{Transport: &http.Transport{
	MaxIdleConns:       maxConcurrentRequests,
	IdleConnTimeout:    30 * time.Second,
	DisableCompression: true,
}}

// Client calls the operator service of one node. Its methods are safe for concurrent use.
type Client struct {
	url     string
	service adminv1.AdminServiceClient

	directory adminv1.DirectoryServiceClient
	access    adminv1.AccessServiceClient
	backup    adminv1.BackupServiceClient
	// hasAnswered reports that an earlier request has succeeded.
	hasAnswered atomic.Bool
}

// NewClient returns a client of the node whose client port is at url and needs no credentials. It does not connect yet.
func NewClient(url string) *Client {
	if virtualtime.IsActive() {
		// A shared connection pool would pass channels from one bubble to another.
		transport := &http.Transport{DialContext: socket.Dial, DisableKeepAlives: true, DisableCompression: true}
		return NewClientWith(&http.Client{Transport: transport}, url)
	}
	return NewClientWith(plainHTTPClient, url)
}

// NewClientWith is NewClient with an httpClient that supplies the credentials.
func NewClientWith(httpClient *http.Client, url string) *Client {
	// A compressor allocates about a megabyte, which would dominate the cost of a status request.
	withoutGzip := connect.WithAcceptCompression("gzip", nil, nil)
	return &Client{url: url, service: adminv1.NewAdminServiceClient(httpClient, url, withoutGzip),
		backup:    adminv1.NewBackupServiceClient(httpClient, url, withoutGzip),
		access:    adminv1.NewAccessServiceClient(httpClient, url, withoutGzip),
		directory: adminv1.NewDirectoryServiceClient(httpClient, url, withoutGzip)}
}

// GetNodeStatus returns the state of the node.
func (c *Client) GetNodeStatus(ctx context.Context) (*adminv1.NodeStatus, error) {
	response, err := callMethod(ctx, c, c.service.GetNodeStatus, &adminv1.GetNodeStatusRequest{})
	return response.GetStatus(), err
}

// GetClusterStatus returns the state of all nodes that the node can reach, and lists the others.
func (c *Client) GetClusterStatus(ctx context.Context) (*adminv1.ClusterStatus, error) {
	response, err := callMethod(ctx, c, c.service.GetClusterStatus, &adminv1.GetClusterStatusRequest{})
	return response.GetStatus(), err
}

// ListTransactions returns the oldest open, orphaned and in-doubt transactions.
func (c *Client) ListTransactions(ctx context.Context, request *adminv1.ListTransactionsRequest) (*adminv1.ListTransactionsResponse, error) {
	return callMethod(ctx, c, c.service.ListTransactions, request)
}

// GetTransaction returns the activities, locks and deadlines of one transaction.
func (c *Client) GetTransaction(ctx context.Context, request *adminv1.GetTransactionRequest) (*adminv1.GetTransactionResponse, error) {
	return callMethod(ctx, c, c.service.GetTransaction, request)
}

// GetLocks returns the holders and the waiters of records.
func (c *Client) GetLocks(ctx context.Context, request *adminv1.GetLocksRequest) (*adminv1.GetLocksResponse, error) {
	return callMethod(ctx, c, c.service.GetLocks, request)
}

// AbortTransaction aborts an open transaction unless its commit is proposed.
func (c *Client) AbortTransaction(ctx context.Context, request *adminv1.AbortTransactionRequest) (*adminv1.AbortTransactionResponse, error) {
	return callMethod(ctx, c, c.service.AbortTransaction, request)
}

// InjectClockFault changes the node's clocks.
func (c *Client) InjectClockFault(ctx context.Context, request *adminv1.InjectClockFaultRequest) error {
	_, err := callMethod(ctx, c, c.service.InjectClockFault, request)
	return err
}

// InjectLinkFault replaces the faults of the node's links. An empty request heals all of them.
func (c *Client) InjectLinkFault(ctx context.Context, request *adminv1.InjectLinkFaultRequest) error {
	_, err := callMethod(ctx, c, c.service.InjectLinkFault, request)
	return err
}

// InjectDiskFault stalls the node's disk.
func (c *Client) InjectDiskFault(ctx context.Context, request *adminv1.InjectDiskFaultRequest) error {
	_, err := callMethod(ctx, c, c.service.InjectDiskFault, request)
	return err
}

func callMethod[Request, Response any](ctx context.Context, client *Client,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err == nil {
		client.hasAnswered.Store(true)
		return response.Msg, nil
	}
	return nil, client.convertError(err)
}

func (c *Client) convertError(err error) error {
	if failure, isCredentialsError := errors.AsType[*txerror.Error](err); isCredentialsError {
		return failure
	}
	message := err.Error()
	if connectError, ok := errors.AsType[*connect.Error](err); ok {
		message = connectError.Message()
	}
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeFailedPrecondition:
		return txerror.New(txerror.InvalidArgument, "%s", message)
	case connect.CodeUnauthenticated:
		return txerror.New(txerror.Unauthenticated, "%s", message)
	case connect.CodePermissionDenied:
		return txerror.New(txerror.PermissionDenied, "%s", message)
	}
	switch {
	case errors.Is(err, context.Canceled):
		// The library also gives a reset connection the code canceled, so the code does not show a cancellation.
		return txerror.New(txerror.Canceled, "%s", message)
	case connect.CodeOf(err) == connect.CodeDeadlineExceeded && (c.hasAnswered.Load() || connect.IsWireError(err)):
		return txerror.NewTimeout(txerror.Unavailable, "the timeout ended before the operation had finished: %s", message)
	case connect.IsWireError(err):
		return txerror.New(txerror.Unavailable, "the node at %s reports: %s", c.url, message)
	default:
		return txerror.New(txerror.Unavailable, "no answer from a node at %s: %s", c.url, message)
	}
}
