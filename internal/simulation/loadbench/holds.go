package loadbench

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const (
	maxHoldSites = 30
	// renewalsPerDeadline is that of the library's client.
	renewalsPerDeadline = 6
)

// Holds counts the interactive transactions of Config.HoldCount. Each locks a record of its own at up to 30 sites.
type Holds struct {
	Opened int `json:"opened"`
	// Lost counts those that ended although they were renewed.
	Lost int `json:"lost"`
}

// holder renews the holds of one entry node until the end of the load.
type holder struct {
	node    *harness.Node
	handles []protocol.Handle
}

// scheduleHolds must be called at the start of the load. It opens the holds evenly over the first half of the warm-up.
func (r *run) scheduleHolds() {
	var holders []*holder
	for site := range r.layout.Sites {
		for _, id := range r.listEntryNodes(site) {
			holders = append(holders, &holder{node: r.GetNode(id)})
		}
	}
	for _, h := range holders[:min(len(holders), r.config.HoldCount)] {
		r.Spawn(func() { r.renewHolds(h) })
	}
	random := r.newRandom()
	for index := range r.config.HoldCount {
		sites := random.Perm(r.config.SiteCount)[:min(r.config.SiteCount, maxHoldSites)]
		r.Schedule(r.config.WarmUp/2*time.Duration(index)/time.Duration(r.config.HoldCount), func() {
			r.Spawn(func() { r.openHold(holders[index%len(holders)], fmt.Sprint("hold-", index), sites) })
		})
	}
}

func (r *run) openHold(h *holder, name string, sites []int) {
	begun := h.node.Submit(&protocol.Request{Kind: protocol.RequestBegin}).WaitForResponse()
	if begun.Err != nil {
		return
	}
	var calls []*harness.Call
	for _, site := range sites {
		request := &protocol.Request{Kind: protocol.RequestAccess, Handle: begun.Handle}
		request.Operation = protocol.Operation{Kind: protocol.OperationPut, Value: protocol.Value{Kind: protocol.ValueCounter}}
		request.Shard, request.Operation.Key = r.locateRecord(site, name)
		calls = append(calls, h.node.Submit(request))
	}
	hasFailed := slices.ContainsFunc(calls, func(call *harness.Call) bool { return call.WaitForResponse().Err != nil })
	if !hasFailed {
		h.handles = append(h.handles, begun.Handle)
		r.report.Holds.Opened++
	}
}

func (r *run) locateRecord(site int, name string) (ident.GroupID, protocol.Key) {
	shard, key, err := keyspace.LocateRecord(r.layout, r.layout.Sites[site].Name, "", name)
	if err != nil {
		r.Failf("locate record %q: %v", name, err)
	}
	return shard, key
}

// renewHolds counts as a request in flight, and leaves the holds to expire.
func (r *run) renewHolds(h *holder) {
	r.pendingCount++
	for r.GetTime() < r.loadStart+r.config.getLoadEnd() {
		r.Sleep(r.config.Settings.Deadline / renewalsPerDeadline)
		response := h.node.Submit(&protocol.Request{Kind: protocol.RequestRenew, Handles: slices.Clone(h.handles)}).WaitForResponse()
		slices.SortFunc(response.Ended, func(left, right protocol.Ended) int { return right.Index - left.Index })
		for _, ended := range response.Ended {
			if ended.Outcome != protocol.OutcomeOpen {
				h.handles = slices.Delete(h.handles, ended.Index, ended.Index+1)
				r.report.Holds.Lost++
			}
		}
	}
	r.pendingCount--
}
