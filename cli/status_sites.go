package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

const (
	// maxRepeatedRows bounds the rows with one label in the status of a large cluster.
	maxRepeatedRows = 10
	// maxRowNames bounds the nodes or groups that one row of a status lists.
	maxRowNames = 80
)

// formatFirstNames joins the first maxRowNames of names.
func formatFirstNames(names []string) string {
	if len(names) <= maxRowNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxRowNames], ", "), len(names)-maxRowNames)
}

// limitRepeatedRows replaces the rows beyond maxRepeatedRows of each label, which is their first cell, by their count.
func limitRepeatedRows(rows [][]any) (limited [][]any) {
	totalCounts, seenCounts := map[any]int{}, map[any]int{}
	for _, row := range rows {
		totalCounts[row[0]]++
	}
	for _, row := range rows {
		label := row[0]
		seenCounts[label]++
		if seenCounts[label] <= maxRepeatedRows {
			limited = append(limited, row)
		} else if seenCounts[label] == maxRepeatedRows+1 {
			limited = append(limited, []any{label, fmt.Sprintf("... and %d more, which --json lists", totalCounts[label]-maxRepeatedRows)})
		}
	}
	return limited
}

// formatSites replaces the table of nodes in a large cluster.
func formatSites(status *adminv1.ClusterStatus) string {
	rows := [][]any{{"SITE", "READY", "NOT READY", "UNREACHABLE", "LEADS", "COMMITS", "LOCK HOLDERS", "LARGEST MEMORY"}}
	for _, site := range status.Sites {
		var readyCount, leaderCount, lockHolderCount int64
		var commitCount, maxMemoryBytes uint64
		nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node *adminv1.NodeStatus) bool { return node.Site != site })
		for _, node := range nodes {
			if node.IsReady {
				readyCount++
			}
			leaderCount, lockHolderCount = leaderCount+countLeaders(node), lockHolderCount+countLockHolders(node)
			commitCount, maxMemoryBytes = commitCount+node.Counters.GetCommits(), max(maxMemoryBytes, node.Process.GetMemoryBytes())
		}
		unreachable := slices.DeleteFunc(slices.Clone(status.UnreachableNodes), func(node *adminv1.UnreachableNode) bool { return node.Site != site })
		rows = append(rows, []any{site, readyCount, int64(len(nodes)) - readyCount, len(unreachable), leaderCount, commitCount,
			lockHolderCount, fmt.Sprintf("%d MiB", maxMemoryBytes>>20)})
	}
	return formatTable(rows)
}

func countLeaders(node *adminv1.NodeStatus) (count int64) {
	for _, replica := range node.Replicas {
		if replica.Leader == node.Name {
			count++
		}
	}
	return count
}

func countLockHolders(node *adminv1.NodeStatus) (count int64) {
	for _, usage := range node.Coordinators {
		count += usage.LockHolders
	}
	return count
}
