package model

import "slices"

// findShortestTrace searches breadth first for a state that satisfies isTarget. trace is nil if none is reachable.
func findShortestTrace[S comparable](transitions []step[S], isTarget func(S) bool) (trace []string, stateCount int) {
	type visit struct {
		state                        S
		parentIndex, transitionIndex int32
	}
	var next S
	visits, isVisited := []visit{{}}, map[S]struct{}{next: {}}
	for index := int32(0); int(index) < len(visits); index++ {
		current := visits[index].state
		if isTarget(current) {
			for ; index > 0; index = visits[index].parentIndex {
				trace = append(trace, transitions[visits[index].transitionIndex].name)
			}
			slices.Reverse(trace)
			return trace, len(visits)
		}
		for transitionIndex, candidate := range transitions {
			next = current
			candidate.apply(&next)
			if next == current {
				continue
			}
			if _, exists := isVisited[next]; !exists {
				isVisited[next] = struct{}{}
				visits = append(visits, visit{state: next, parentIndex: index, transitionIndex: int32(transitionIndex)})
			}
		}
	}
	return nil, len(visits)
}
