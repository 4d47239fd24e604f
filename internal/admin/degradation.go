package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// causeOverload is health.CauseOverload. An operator's client does not link that package.
const causeOverload = "overload"

// isDegraded reports a fault of the node's machine, links or clients file. An overload is no fault.
func isDegraded(node *adminv1.NodeStatus) bool {
	return node.SlowCause != "" && node.SlowCause != causeOverload || len(node.DetouredPeers)+len(node.SilentPeers) > 0 ||
		node.ClientsFileError != ""
}

// ListDegradations describes why work avoids the node or one of its links, and an invalid clients file.
func ListDegradations(node *adminv1.NodeStatus) (descriptions []string) {
	if node.SlowCause != "" {
		delay := node.SlowDelay.AsDuration().Round(time.Millisecond)
		descriptions = append(descriptions, fmt.Sprintf("slow: %s, current delay %s", node.SlowCause, delay))
	}
	if len(node.DetouredPeers) > 0 {
		descriptions = append(descriptions, "cut link to "+strings.Join(node.DetouredPeers, ", "))
	}
	if len(node.SilentPeers) > 0 {
		descriptions = append(descriptions, "cut off from "+strings.Join(node.SilentPeers, ", "))
	}
	if node.ClientsFileError != "" {
		descriptions = append(descriptions, "the clients file is invalid, so its earlier tokens stay in effect: "+node.ClientsFileError)
	}
	return descriptions
}

// markLateNodes sets UnreachableNode.IsLate. Only a node that belongs to a running generation probes its peers.
func markLateNodes(status *adminv1.ClusterStatus) {
	isSilent, hasProbingNode := map[string]bool{}, false
	for _, node := range status.Nodes {
		hasProbingNode = hasProbingNode || node.Instance != "" && node.Directory.GetPhase() == "" && !node.IsDraining
		for _, name := range node.SilentPeers {
			isSilent[name] = true
		}
	}
	for _, node := range status.UnreachableNodes {
		node.IsLate = hasProbingNode && !isSilent[node.Name]
	}
}

// omitStoppedPeers leaves the silent peers that show a fault of the network. A draining node answers no probe.
func omitStoppedPeers(nodes []*adminv1.NodeStatus) {
	isServing := make(map[string]bool, len(nodes))
	for _, node := range nodes {
		isServing[node.Name] = !node.IsDraining
	}
	for _, node := range nodes {
		node.SilentPeers = slices.DeleteFunc(node.SilentPeers, func(name string) bool { return !isServing[name] })
	}
}
