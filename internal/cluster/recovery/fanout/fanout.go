// Package fanout sends a step of the recover command through a tree of nodes, and merges their reports on the way back.
// A plan and a report each grow with the number of groups, so no node may exchange one with every other.
package fanout

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// branchCount is the number of nodes to which one node sends a step while all answer.
	branchCount           = 16
	maxConcurrentRequests = 512
)

// Send runs a step at nodes[0], and returns an answer for each of nodes. If there are several, that node calls Broadcast.
type Send func(nodes []ident.NodeID) ([]recovery.Answer, error)

// Broadcast returns the merged answers of nodes, in their order. A step may reach a node more than once.
func Broadcast(nodes []ident.NodeID, send Send) []recovery.Answer {
	answers := make([]recovery.Answer, len(nodes))
	delegateBranches(nodes, answers, send)
	// Each remaining node is a leaf, or has not answered its delegate, which may have a broken link.
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRequests)
	for index := range nodes {
		if answer := &answers[index]; answer.Report.Node == 0 {
			requests.Go(func() error {
				direct, err := send(nodes[index : index+1])
				if answer.Err = err; err == nil {
					*answer = direct[0]
				}
				return nil
			})
		}
	}
	_ = requests.Wait() // The answers have the errors.
	recovery.MergeReports(answers)
	return answers
}

// delegateBranches fills those of answers that delegates supply. It divides the branch of a failed delegate again.
func delegateBranches(nodes []ident.NodeID, answers []recovery.Answer, send Send) {
	if len(nodes) <= branchCount {
		return
	}
	var requests errgroup.Group
	length := max((len(nodes)+branchCount-1)/branchCount, branchCount)
	for branch := range slices.Chunk(nodes, length) {
		branchAnswers := answers[:len(branch)]
		answers = answers[len(branch):]
		requests.Go(func() error {
			if delegated, err := send(branch); err == nil {
				copy(branchAnswers, delegated)
			} else {
				delegateBranches(branch[1:], branchAnswers[1:], send)
			}
			return nil
		})
	}
	_ = requests.Wait() // Broadcast asks the nodes without an answer.
}
