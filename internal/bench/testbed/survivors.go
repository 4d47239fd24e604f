package testbed

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// replicationDelay lets a healthy group commit the entries that it has appended.
const replicationDelay = 500 * time.Millisecond

// CheckSurvivorsLevel returns an error unless, in each of groups that had the killed node at index as a voter,
// every other voter has committed all entries that any of them had at the call.
func (t *Testbed) CheckSurvivorsLevel(ctx context.Context, groups []*adminv1.GroupPlacement, index int) error {
	before := t.getReplicas(ctx)
	select {
	case <-ctx.Done():
	case <-time.After(replicationDelay):
	}
	after, killed := t.getReplicas(ctx), t.Nodes[index].Name
	for _, group := range groups {
		survivors := slices.DeleteFunc(slices.Clone(group.Replicas), func(name string) bool { return name == killed })
		if len(survivors) == len(group.Replicas) {
			continue
		}
		for _, source := range survivors {
			for _, target := range survivors {
				earlier, later := before[[2]string{source, group.Name}], after[[2]string{target, group.Name}]
				if earlier == nil || later.GetCommitIndex() < earlier.LastIndex {
					return fmt.Errorf("the replica of %s on %s lags behind that on %s", group.Name, target, source)
				}
			}
		}
	}
	return nil
}

// FindOtherVoter returns a node that shares a group with the node at index, which must host one.
func (t *Testbed) FindOtherVoter(index int) int {
	for _, group := range slices.Sorted(maps.Keys(t.Replicas)) {
		if position := slices.Index(t.Replicas[group], index); position >= 0 {
			return t.Replicas[group][(position+1)%len(t.Replicas[group])]
		}
	}
	return -1
}

// WaitUntilGroupsServe reports whether, before ctx ends, the restarted nodes have recovered all their replicas and every
// group has a leader that serves. A leader that has lost its quorum still claims to serve for a moment.
func (t *Testbed) WaitUntilGroupsServe(ctx context.Context, restarted []int) bool {
	const pollInterval = 50 * time.Millisecond
	for ctx.Err() == nil {
		replicas, servingGroups, pendingNodes := t.getReplicas(ctx), map[string]bool{}, map[string]bool{}
		for _, index := range restarted {
			pendingNodes[t.Nodes[index].Name] = true
		}
		isRecovered := true
		for key, replica := range replicas {
			delete(pendingNodes, key[0])
			isRecovered = isRecovered && (replica.IsRecovered || replica.Role == "removed" || replica.Role == "learner")
			if replica.Role == "leader" && !replica.IsRefusing {
				servingGroups[replica.Group] = true
			}
		}
		if isRecovered && len(pendingNodes) == 0 && len(servingGroups) == len(t.Replicas) {
			return true
		}
		time.Sleep(pollInterval)
	}
	return false
}

// getReplicas returns the replicas of the nodes that answer, by the names of node and group.
func (t *Testbed) getReplicas(ctx context.Context) map[[2]string]*adminv1.ReplicaStatus {
	replicas := map[[2]string]*adminv1.ReplicaStatus{}
	statuses, _ := t.getStatuses(ctx)
	for _, status := range statuses {
		for _, replica := range status.GetReplicas() {
			replicas[[2]string{status.Name, replica.Group}] = replica
		}
	}
	return replicas
}
