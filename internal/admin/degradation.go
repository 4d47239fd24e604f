package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// causeOverload is health.CauseOverload. An operator's client does not link that package.
const causeOverload = "overload"

// isDegraded reports a fault of the node's machine or links. An overload is no fault.
func isDegraded(node *adminv1.NodeStatus) bool {
	return node.SlowCause != "" && node.SlowCause != causeOverload || len(node.DetouredPeers) > 0
}

// ListDegradations describes why work avoids the node or one of its links.
func ListDegradations(node *adminv1.NodeStatus) (descriptions []string) {
	if node.SlowCause != "" {
		delay := node.SlowDelay.AsDuration().Round(time.Millisecond)
		descriptions = append(descriptions, fmt.Sprintf("slow: %s, current delay %s", node.SlowCause, delay))
	}
	if len(node.DetouredPeers) > 0 {
		descriptions = append(descriptions, "cut link to "+strings.Join(node.DetouredPeers, ", "))
	}
	return descriptions
}
