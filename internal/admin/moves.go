package admin

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// A command stops at these numbers of separate requests for one move. A rebalance yields to any other command.
const (
	maxRebalanceRequests = 3
	maxMoveRequests      = 10
)

type moveKey struct{ group, node string }

// moveCounter detects that a concurrent command undoes this command's moves, so that neither would finish.
type moveCounter struct {
	limit         int
	requestCounts map[moveKey]int
	// pending has the moves of the previous step. Steps repeat a move until its group has accepted it.
	pending map[moveKey]bool
}

func newMoveCounter(goal *adminv1.TopologyChange) *moveCounter {
	c := &moveCounter{limit: maxMoveRequests, requestCounts: map[moveKey]int{}}
	if goal.GetKind() == "" {
		c.limit = maxRebalanceRequests
	}
	return c
}

// countRequests takes the moves of one step.
func (c *moveCounter) countRequests(moves []*adminv1.TopologyChange) error {
	previous := c.pending
	c.pending = map[moveKey]bool{}
	for _, move := range moves {
		key := moveKey{move.Group, move.Node}
		c.pending[key] = true
		if !previous[key] {
			c.requestCounts[key]++
		}
		if c.requestCounts[key] >= c.limit {
			return fmt.Errorf("the move of group %s to node %s was needed %d times; "+
				"repeat this command once no other topology command is running", key.group, key.node, c.limit)
		}
	}
	return nil
}
