package protocol

import (
	"strings"

	"github.com/galloway-freight/fencetx/txerror"
)

// removedNodeSuffix identifies the error in place of a reason, because only an Unavailable without one counts as a failover.
const removedNodeSuffix = " is removed from the cluster"

// NewRemovedNodeError returns the answer of a removed node to every request.
func NewRemovedNodeError(node string) *txerror.Error {
	return txerror.New(txerror.Unavailable, "node %s%s", node, removedNodeSuffix)
}

// IsRemovedNodeError reports whether err is a result of NewRemovedNodeError.
func IsRemovedNodeError(err *txerror.Error) bool {
	return err.Code == txerror.Unavailable && strings.HasSuffix(err.Message, removedNodeSuffix)
}
