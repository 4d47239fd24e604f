package protocol

import "strings"

// ReasonRepeatedNodeLoss is the reason of the error that ends the retries of a request which may crash its nodes.
const ReasonRepeatedNodeLoss = "repeated_node_loss"

// nodeLossPrefix and nodeLossSuffix surround the name of a node. They are in a message, because an error keeps that
// through every conversion of its code and reason. The TypeScript client has them too.
const nodeLossPrefix, nodeLossSuffix = " (node ", " was lost during the request)"

// DescribeNodeLoss returns the end of the message for a request whose node has closed its connection without an answer.
func DescribeNodeLoss(nodeName string) string { return nodeLossPrefix + nodeName + nodeLossSuffix }

// FindLostNode returns the argument of the last DescribeNodeLoss in message, or the empty string.
func FindLostNode(message string) string {
	end := strings.LastIndex(message, nodeLossSuffix)
	start := strings.LastIndex(message[:max(end, 0)], nodeLossPrefix)
	if start < 0 {
		return ""
	}
	return message[start+len(nodeLossPrefix) : end]
}
