package fencetx

import (
	"cmp"
	"errors"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// NodeLossGuard ends the repeats of a request that may crash the nodes that run it, as a panic on a goroutine of its
// procedure does. Run and RunTransaction have one. A loop of your own, as with WithCallerRepeat, needs another. The zero
// value is ready for the first attempt.
type NodeLossGuard struct{ firstNode string }

// CheckAttempt takes the error of each attempt. It returns nil unless two different nodes have been lost during the
// request. Its error then has the reason "repeated_node_loss", and the code of an unknown outcome if err has that.
func (g *NodeLossGuard) CheckAttempt(err error) error {
	failure, isTyped := errors.AsType[*Error](err)
	if !isTyped || failure.GetRetryClass() == RetryNever {
		return nil
	} else if failure.Reason == protocol.ReasonRepeatedNodeLoss {
		return err
	}
	node := protocol.FindLostNode(failure.Message)
	if g.firstNode == "" || node == "" || node == g.firstNode {
		g.firstNode = cmp.Or(g.firstNode, node)
		return nil
	}
	code := CodeUnavailable
	if failure.Code == CodeOutcomeUnknown {
		code = CodeOutcomeUnknown
	}
	final := txerror.New(code, "the request is not repeated, because it may have crashed the nodes %s and %s; see their logs: %s", g.firstNode, node, failure.Message)
	final.Reason = protocol.ReasonRepeatedNodeLoss
	return final
}
