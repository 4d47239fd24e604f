package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
)

// CheckOutsideTransaction fails with CodeInvalidArgument if ctx derives from that of a procedure, a Session, or a function
// that runs in one. A top-level transaction that started there would commit even if the enclosing one aborted, and
// again at each of its retries. Procedure.Run, Client.RunTransaction and Client.Begin make this check, except for a snapshot.
func CheckOutsideTransaction(ctx context.Context) error {
	if isInside, _ := ctx.Value(nodeapi.TransactionKey{}).(bool); isInside {
		return &Error{Code: CodeInvalidArgument, Reason: "inside_transaction", Message: "ctx belongs to another transaction, " +
			"and this one would commit independently; use Procedure.Call with that Tx, or pass fencetx.DetachContext(ctx)"}
	}
	return nil
}

// DetachContext returns ctx with the permission to start a top-level transaction that commits whatever the enclosing one does.
func DetachContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, nodeapi.TransactionKey{}, false)
}

func markInsideTransaction(ctx context.Context) context.Context {
	return context.WithValue(ctx, nodeapi.TransactionKey{}, true)
}
