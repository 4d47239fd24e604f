package admin

import (
	"cmp"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// maxNodesPerVersion bounds the names of an adminv1.VersionUsage.
const maxNodesPerVersion = 20

// ListApplicationVersions returns each version that nodes run, in order. It returns nothing if no node has a version.
func ListApplicationVersions(nodes []*adminv1.NodeStatus) (usages []*adminv1.VersionUsage) {
	if !slices.ContainsFunc(nodes, func(node *adminv1.NodeStatus) bool { return node.ApplicationVersion != "" }) {
		return nil
	}
	namesByVersion := map[string][]string{}
	for _, node := range nodes {
		version := cmp.Or(node.ApplicationVersion, "(no version)")
		namesByVersion[version] = append(namesByVersion[version], node.Name)
	}
	for _, version := range slices.Sorted(maps.Keys(namesByVersion)) {
		names := namesByVersion[version]
		usages = append(usages, &adminv1.VersionUsage{Version: version, NodeCount: uint32(len(names)), Nodes: names[:min(len(names), maxNodesPerVersion)]})
	}
	return usages
}
