package lock

import (
	"math"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The contenders ask for contenderFactor times the supply, plus contenderDeviations standard deviations of it. Stock
// that they leave delays every follower by two rounds.
const contenderFactor, contenderDeviations = 2, 8

// demandEstimator finds the share of a scarce counter's required decreases that suffices to take its supply.
type demandEstimator struct {
	// demand and supply, the sum of the increases, halve in each epoch.
	demand protocol.Demand
	supply float64
	// floor is that of the last decrease.
	floor          int64
	contenderRatio float32
}

// addDemand counts a required decrease. One that cannot wait never follows a probe, so the ratio does not apply to it.
func (e *demandEstimator) addDemand(access *Access) {
	switch {
	case access.isProbe():
		e.demand.Count += access.Followers.Count
		e.demand.Amount += access.Followers.Amount
	case !access.Operation.NoWait:
		e.demand.Count++
		e.demand.Amount -= float64(access.Operation.Delta)
		e.floor = access.Operation.Floor
	}
}

// updateRatio sets contenderRatio, which is 1 below minCount decreases. lowest is the value of the counter if
// only its pending decreases commit.
func (e *demandEstimator) updateRatio(lowest int64, minCount int) {
	e.contenderRatio = 1
	if e.demand.Count >= float64(minCount) {
		// The sums cover about two epochs.
		supply := e.supply + 2*max(float64(lowest)-float64(e.floor), 0)
		deviation := math.Sqrt(supply * e.demand.Amount / e.demand.Count)
		e.contenderRatio = float32(min((float64(contenderFactor*supply)+float64(contenderDeviations*deviation))/e.demand.Amount, 1))
	}
}

// finishEpoch halves the sums.
func (e *demandEstimator) finishEpoch() {
	e.demand, e.supply = protocol.Demand{Count: e.demand.Count / 2, Amount: e.demand.Amount / 2}, e.supply/2
}
