package nodeapi

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Activity is what a built-in procedure uses of activity.Activity, which documents the methods.
type Activity interface {
	GetContext() context.Context
	GetShard() ident.GroupID
	GetGeneration() (counter, nonce uint64)
	Access(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error)
	StartCalls(calls []Call) []Child
	ReadPage(query *protocol.Query) (protocol.Page, error)
	ListSuccessors(epoch uint64) ([]protocol.Owner, error)
	NewViewID() protocol.ViewID
	PinView(id protocol.ViewID, prefix protocol.Prefix, epoch uint64, idleTimeout time.Duration) error
	RenewView(id protocol.ViewID) (View, error)
	CloseView(token uint64) error
}

// View is a shard.View.
type View interface {
	ReadPage(page *wire.Writer, prefix protocol.Prefix, after protocol.Key, maxBytes int) (hasMore bool, err *txerror.Error)
}
