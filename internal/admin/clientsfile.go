package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// maxNamedNodes bounds the names in one problem of the clients file.
const maxNamedNodes = 8

// listClientsFileProblems reports nodes that disagree on the tokens of the clients file. No node knows which copy is
// the newest, so it names those outside the largest group.
func listClientsFileProblems(nodes []*adminv1.NodeStatus) []string {
	counts, reference := map[string]int{}, &adminv1.NodeStatus{}
	for _, node := range nodes {
		if digest := node.ClientsFileDigest; digest != "" {
			if counts[digest]++; counts[digest] > counts[reference.ClientsFileDigest] {
				reference = node
			}
		}
	}
	return describeOtherClientsFiles(nodes, reference.ClientsFileDigest, "that of "+reference.Name, "the deployment's clients.toml")
}

// CompareClientsFile makes status degraded if the tokens of a node's clients file lack digest, that of the file at path.
func CompareClientsFile(status *adminv1.ClusterStatus, digest, path string) {
	if problems := describeOtherClientsFiles(status.Nodes, digest, path, "that file"); len(problems) > 0 {
		status.DataProblems, status.IsHealthy = append(status.DataProblems, problems...), false
	}
}

func describeOtherClientsFiles(nodes []*adminv1.NodeStatus, digest, referenceName, sourceName string) []string {
	var names []string
	for _, node := range nodes {
		if cmp.Or(node.ClientsFileDigest, digest) != digest {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if omittedCount := len(names) - maxNamedNodes; omittedCount > 0 {
		names = slices.Replace(names, maxNamedNodes, len(names), fmt.Sprintf("%d more nodes", omittedCount))
	}
	return []string{fmt.Sprintf("the clients file of %s has other tokens than %s, so a revoked token may still be valid; copy %s to every node",
		strings.Join(names, ", "), referenceName, sourceName)}
}
