package recovery

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
)

func drawEvidence(random *rand.Rand) lossdetection.Evidence {
	mark := lossdetection.Mark{Term: 1 + random.Uint64N(2), Nonce: 2 + random.Uint32N(5)/4, EntryCount: random.Uint64N(6)}
	return lossdetection.Evidence{Mark: mark, ReceivedAt: random.Int64N(6)}
}

func drawReports(random *rand.Rand) []Report {
	reports := groupState{lost: nodeList{1}}.buildReports()
	for index := range reports {
		group := &reports[index].Groups[0]
		epoch := random.Uint64N(3)
		group.Descriptor = topology.NewDescriptor(nodeList{1, 4, 5}[epoch], 2, 3)
		group.Descriptor.Epoch, group.Evidence = epoch, nil
		for range random.IntN(3) {
			group.Evidence = append(group.Evidence, drawEvidence(random))
		}
		if random.IntN(4) > 0 {
			applied := drawEvidence(random)
			group.Replica = newReplica(applied.Term, applied.EntryCount+random.Uint64N(3))
			group.Replica.Applied, group.Replica.Leaderships[0].Nonce, group.Replica.Settled = applied, applied.Nonce, 9
			if applied.Term == 2 {
				group.Replica.Leaderships = append([]lossdetection.Mark{newMark(1, 4+random.Uint64N(3))}, group.Replica.Leaderships...)
			}
		}
	}
	return reports
}

func TestMergedReportsChangePlan(t *testing.T) {
	random, layout, request := rand.New(rand.NewPCG(1, 1)), buildLayout(t), Request{Lost: nodeList{1}}
	for range 5000 {
		reports := drawReports(random)
		answers := container.ConvertSlice(reports, func(report Report) Answer { return Answer{Report: report} })
		// A delegate merges a part first.
		MergeReports(answers[1:])
		MergeReports(answers)
		expected, expectedErr := ComputePlan(layout, reports, request)
		actual, err := ComputePlan(layout, container.ConvertSlice(answers, func(answer Answer) Report { return answer.Report }), request)
		if err != nil || expectedErr != nil {
			t.Fatal("setup:", err, expectedErr)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the merged reports have the plan %+v, expected %+v", actual, expected)
		}
	}
}
