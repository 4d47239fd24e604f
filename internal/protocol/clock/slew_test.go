package clock

import (
	"testing"
	"time"
)

func TestClocksAlignBehindSymmetricDelays(t *testing.T) {
	const delay = 40 * time.Millisecond
	c := &testCluster{T: t, getDelay: func(int, int) time.Duration { return delay }}
	for range 5 {
		node := &testNode{rate: 1}
		node.Clock = New(node, false)
		node.Confirm()
		c.nodes = append(c.nodes, node)
	}
	// No merge removes a lead that is below the delay.
	for index, node := range c.nodes {
		node.Merge(node.GetNow().Add(time.Duration(index) * delay / 5))
	}
	c.runFor(3 * time.Second)
	for index, node := range c.nodes {
		if lead := node.GetNow().Sub(c.nodes[2].GetNow()); lead.Abs() > 2*slewTolerance {
			t.Errorf("node %d leads node 2 by %s, expected at most %s", index, lead, 2*slewTolerance)
		}
	}
	c.requireNoDoubt(3 * roundTripPeriod)
}
