package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// newTestQueries returns the queries of a node in a cluster with one coordinator a site, and all those coordinators.
func newTestQueries(t *testing.T, siteCount int) (*environmenttest.Node, *commitQueries, ident.GroupSet) {
	sites := make([]topology.SiteSpec, siteCount)
	for index := range sites {
		sites[index] = topology.SiteSpec{Name: fmt.Sprint("s", index), Nodes: []string{fmt.Sprint("n", index)}}
	}
	layout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	var coordinators ident.GroupSet
	for _, site := range layout.Sites {
		coordinators.Add(site.Coordinators[0])
	}
	node := environmenttest.NewClusterNode(layout, 1, 1)
	return node, newCommitQueries(&node.Environment), coordinators
}

func (q *commitQueries) countQueriedTargets() (count int) {
	for _, target := range q.targetList {
		if target.sentRound == q.sentRound {
			count++
		}
	}
	return count
}

func TestRoundKeepsItsFirstAnswerToAQueryThatFollowsIt(t *testing.T) {
	node, q, coordinators := newTestQueries(t, 3)
	var rounds []*queryRound
	for range 3 {
		rounds = append(rounds, q.joinRound())
		node.AdvanceClock(time.Second)
		q.sendDueQueries()
	}
	rounds = append(rounds, q.joinRound())
	// The answer to the second round is late, and the last answer is for an earlier process.
	for position, index := range []int{0, 2, 1, 3} {
		q.recordAnswer(&protocol.LastCommit{Coordinator: environmenttest.Coordinator, Round: rounds[index].number, Timestamp: clock.Timestamp(10 + position)})
	}
	for index, expected := range []clock.Timestamp{10, 11, 11, 0} {
		if floor, missing := q.collectAnswers(rounds[index], coordinators); floor != expected || missing == nil {
			t.Errorf("round %d has floor %d and the missing coordinator %v, expected %d and one", index, floor, missing, expected)
		}
		q.leaveRound(rounds[index])
	}
	q.sendDueQueries()
	if q.rounds.GetLength()+q.required.GetLength() != 0 {
		t.Errorf("%d rounds and %d required answers outlast their snapshots", q.rounds.GetLength(), q.required.GetLength())
	}
}

func TestLargeClusterQueriesNamedCoordinatorsAtABoundedRate(t *testing.T) {
	const coordinatorCount, duration = 1000, 4 * time.Second
	node, q, all := newTestQueries(t, coordinatorCount)
	countQueries := func(writers ident.GroupSet) (queryCount, roundCount int) {
		for range duration / time.Millisecond {
			round := q.joinRound()
			node.AdvanceClock(time.Millisecond)
			q.sendDueQueries()
			if q.sentRound == round.number {
				queryCount, roundCount = queryCount+q.countQueriedTargets(), roundCount+1
				for coordinator := range writers.Iterate() {
					q.recordAnswer(&protocol.LastCommit{Coordinator: coordinator, Round: round.number})
				}
				q.collectAnswers(round, writers)
			}
			q.leaveRound(round)
		}
		return queryCount, roundCount
	}
	if queryCount, roundCount := countQueries(ident.GroupSet{1 << environmenttest.Coordinator}); queryCount != roundCount-1 {
		t.Errorf("%d rounds had %d queries, expected one in each but the first", roundCount, queryCount)
	}
	expected := int(duration / querySpacing)
	if queryCount, _ := countQueries(all); queryCount < expected || queryCount > expected+3*coordinatorCount {
		t.Errorf("the node sent %d queries in %s, expected about %d", queryCount, duration, expected)
	}
}
