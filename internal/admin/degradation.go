package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// These are values of health.Cause. An operator's client does not link that package.
const causeProcessor, causeOverload = "processor", "overload"

// minHarmfulDelay is the NodeStatus.SlowDelay below which the cause has ended, and the node only waits out its hold time.
const minHarmfulDelay = 10 * time.Millisecond

// isDegraded reports a fault of the node's links or clients file.
func isDegraded(node *adminv1.NodeStatus) bool {
	return len(node.DetouredPeers)+len(node.SilentPeers) > 0 || node.ClientsFileError != ""
}

// hasHarmfulDelay reports a slow disk or network, or a group whose leader or quorum has a slow processor. An overload is no
// fault, and among hundreds of virtual machines some host always withholds a processor (journal/bug-status-check-on-many-machines.md).
func hasHarmfulDelay(nodes []*adminv1.NodeStatus) bool {
	hasSlowVoter := map[uint32]bool{}
	for _, node := range nodes {
		if node.SlowCause == "" || node.SlowCause == causeOverload || node.SlowDelay.AsDuration() < minHarmfulDelay {
			continue
		}
		if node.SlowCause != causeProcessor {
			return true
		}
		for _, replica := range node.Replicas {
			if replica.Role == roleLearner || replica.Role == roleRemoved {
				continue
			}
			if replica.Leader == node.Name || hasSlowVoter[replica.GroupId] {
				return true
			}
			hasSlowVoter[replica.GroupId] = true
		}
	}
	return false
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
