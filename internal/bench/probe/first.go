package probe

import "github.com/galloway-freight/fencetx"

// alternativeCount is the number of sites at which callFirst runs one task.
const alternativeCount = 3

// callFirst runs child at the shards of several records and keeps one run. A write of any other would repeat an
// element of a list or an increment.
func (a *activity) callFirst(child task, options ...fencetx.CallOption) error {
	calls := make([]fencetx.Call[task], alternativeCount)
	for index := range calls {
		child.Seed = a.random.Uint64()
		calls[index] = fencetx.Call[task]{At: a.getKey(a.random.IntN(recordCount)), Input: child}
	}
	_, steps, err := runTask.CallFirst(a.uncancelled, a.tx, calls, options...)
	return a.acceptResult(len(a.Steps), steps, err)
}
