package server

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestVersionRisesBeforeEveryUpgrade(t *testing.T) {
	upgraded := &adminv1.NodeStatus{Name: "upgraded", MaxVersion: 5}
	for _, status := range []*adminv1.ClusterStatus{
		{Nodes: []*adminv1.NodeStatus{upgraded, {Name: "old", MaxVersion: 4}}},
		{Nodes: []*adminv1.NodeStatus{upgraded}, UnreachableNodes: []*adminv1.UnreachableNode{{Name: "stopped"}}},
	} {
		if target, err := findCommonVersion(status); err == nil {
			t.Errorf("version %d was chosen for %v", target, status)
		}
	}
}
