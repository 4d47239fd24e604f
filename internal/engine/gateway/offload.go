package gateway

import (
	"cmp"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// MaxOffloadedBytes bounds the arguments of an offloaded request. The transfer of larger ones would save the node little.
const MaxOffloadedBytes = 64 << 10

// offloader divides new transactions between this node and its neighbours.
type offloader struct {
	health.Offload
	requestCount uint64
}

// SetOffload applies to later requests.
func (g *Gateway) SetOffload(offload health.Offload) { g.offloader.Offload = offload }

// drawPosition returns numbers that are spread evenly from 0 to below 1. All retries of a transaction get the same
// one, because only the node that ran an attempt remembers its deadlocks (rule F7).
func (o *offloader) drawPosition(request *protocol.Request) float64 {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	o.requestCount++
	return float64(cmp.Or(uint64(request.Age), o.requestCount)*goldenRatioFraction>>32) / (1 << 32)
}

// findTargetIndex maps position, from 0 to 1, to the targets by their weights.
func (o *offloader) findTargetIndex(position float64) int {
	for index, target := range o.Targets {
		if position -= target.Weight; position < 0 {
			return index
		}
	}
	return 0
}

// getRatio returns the fraction of the requests of the given kind that should not run at host.
func (o *offloader) getRatio(kind protocol.RequestKind, host, self ident.NodeID) float64 {
	switch {
	case slices.Contains(o.SlowNodes, host):
		return 1
	case host != self || kind == protocol.RequestBegin:
		// Every later request of an interactive transaction would be forwarded too.
		return 0
	default:
		return o.Ratio
	}
}

// canOffload is false for the operator's procedures, whose results are the pages of a backup.
func canOffload(request *protocol.Request) bool {
	return len(request.Arguments) <= MaxOffloadedBytes && !strings.HasPrefix(request.Procedure, protocol.OperatorPrefix)
}

// selectTarget returns the coordinator at whose leader request runs in place of that of group, or 0. group is 0 for a snapshot.
func (g *Gateway) selectTarget(group ident.GroupID, request *protocol.Request) ident.GroupID {
	o, env := &g.offloader, g.env
	if len(o.Targets) == 0 || !canOffload(request) {
		return 0
	}
	host := env.Self
	if group != 0 && g.findLeader(group, request) == nil {
		host = env.Routes.GetLeader(group)
	}
	position, ratio := o.drawPosition(request), o.getRatio(request.Kind, host, env.Self)
	if position >= ratio {
		return 0
	}
	first := o.findTargetIndex(position / ratio)
	for offset := range o.Targets {
		target := o.Targets[(first+offset)%len(o.Targets)]
		if env.Routes.IsAcceptedBy(target.Coordinator, target.Node) {
			return target.Coordinator
		}
		env.Routes.Probe(target.Coordinator)
	}
	return 0
}

// selectSnapshotHost returns the coordinator whose leader runs a snapshot in place of this node, or 0. With relays only
// those leaders run snapshots, because each such node exchanges messages with every shard and every coordinator.
func (g *Gateway) selectSnapshotHost(request *protocol.Request) ident.GroupID {
	env := g.env
	if !env.HasRelays || !canOffload(request) {
		return 0
	}
	candidates := env.Topology.Sites[env.Topology.GetNode(env.Self).Site].Coordinators
	if slices.ContainsFunc(candidates, func(group ident.GroupID) bool { return env.Topology.GetGroup(group).Replicas[0] == env.Self }) {
		return 0
	}
	g.rotation++
	for offset := range candidates {
		group := env.Topology.GetGroup(candidates[(g.rotation+offset)%len(candidates)])
		home := group.Replicas[0]
		if env.Routes.IsAcceptedBy(group.ID, home) && !slices.Contains(g.offloader.SlowNodes, home) {
			return group.ID
		}
		env.Routes.Probe(group.ID)
	}
	return 0
}

// submitTransaction starts a request that begins a transaction.
func (g *Gateway) submitTransaction(request *protocol.Request, done func(protocol.Response), mayOffload bool) activity.Ticket {
	var group, target ident.GroupID
	if request.Kind != protocol.RequestRunSnapshot {
		group = g.chooseCoordinator(request)
	}
	if mayOffload {
		target = g.selectTarget(group, request)
	}
	if target != 0 {
		g.env.Counters.OffloadedRequests++
	} else if mayOffload && group == 0 {
		target = g.selectSnapshotHost(request)
	}
	switch {
	case target != 0:
		f := g.startForward(target, request, done)
		f.isOffloaded = true
		return f
	case group == 0:
		return g.submitSnapshot(request, done)
	default:
		return g.submitTo(group, request, done)
	}
}

// resubmitRequest runs an offloaded request, which has had no effect, as if it had not been offloaded.
func (f *forward) resubmitRequest() {
	f.stopTracking()
	f.resubmitted = f.gateway.submitTransaction(f.message.Request, f.done, false)
}
