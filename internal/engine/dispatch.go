package engine

import (
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// messages has one message of each kind that executors handle, indexed by kind, into which frames are decoded.
type messages [protocol.MaxMessageKind + 1]protocol.Message

func newMessages() (all messages) {
	for kind := range all {
		all[kind] = protocol.NewMessage(protocol.MessageKind(kind))
	}
	all[protocol.MessageRaft], all[protocol.MessageHopBatch] = nil, nil
	return all
}

// dispatchMessages handles at least one message of body, and returns those that exceed the budget. A step that lasted
// for a whole burst would look like a stopped executor (see port.isBlocked).
func (e *Executor) dispatchMessages(from ident.NodeID, body []byte) (remainder []byte) {
	r := &e.reader
	for frame := (wire.Reader{Data: body}); frame.HasMore(); {
		_, kind, fields := link.GetMessage(&frame)
		e.budget--
		e.messageCount++
		*r = wire.Reader{Data: fields}
		message := e.run.reserveMessage(kind)
		isInRun := message != nil
		if !isInRun && int(kind) < len(e.messages) {
			message = e.messages[kind]
		}
		if message != nil {
			message.Decode(r)
		}
		if message == nil || r.Err != nil || !message.IsValid(e.env.Topology) {
			e.env.Logger.Error("a peer sent a malformed message", "peer", e.env.Topology.GetNode(from).Name, "kind", int(kind))
			break
		}
		if borrower, isBorrower := message.(protocol.Borrower); isBorrower {
			borrower.RetainFields(&e.retainer)
		}
		if e.run.messages = append(e.run.messages, message); !isInRun || e.run.isFull() {
			e.handleRun(from)
		}
		if e.budget <= 0 {
			remainder = frame.Data
			break
		}
	}
	e.handleRun(from)
	return remainder
}

func (e *Executor) handleMessage(from ident.NodeID, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Call:
		e.callCount++
		e.handleCall(from, m)
	case *protocol.Reply:
		e.runtime.HandleReply(from, m)
	case *protocol.Quiesce:
		e.runtime.HandleQuiesce(from, m)
	case *protocol.RaiseQuiesce:
		e.runtime.HandleRaiseQuiesce(m)
	case *protocol.Withdraw:
		e.runtime.HandleWithdraw(m)
	case *protocol.RequiredFailure:
		e.runtime.HandleRequiredFailure(from, m)
	case *protocol.RequiredHeld:
		e.runtime.HandleRequiredHeld(from, m)
	case *protocol.RequiredFailureAck:
		e.runtime.HandleRequiredFailureAck(m)
	case *protocol.CallStatus:
		e.runtime.HandleCallStatus(from, m)
	case *protocol.SilentShards:
		e.runtime.HandleSilentShards(m)
	case *protocol.ScarceCounter:
		e.runtime.HandleScarceCounter(m)
	case *protocol.AncestorQuery:
		e.runtime.HandleAncestorQuery(from, m)
	case *protocol.Facts:
		if m.Shard == 0 {
			e.runtime.HandleFailures(m)
		} else if leader := e.findShardLeader(m.Shard); leader != nil {
			leader.HandleFacts(m)
		}
	case *protocol.Outcomes:
		e.handleOutcomes(from, m)
	case *protocol.Extend:
		e.handleExtend(from, m)
	case *protocol.OutcomeAck:
		if leader := e.findCoordinatorLeader(m.Coordinator); leader != nil {
			leader.HandleAck(m)
		}
	case *protocol.ExtendAck:
		if leader := e.findCoordinatorLeader(m.Coordinator); leader != nil {
			leader.HandleExtendAck(m)
		}
	case *protocol.ReleaseQuery:
		if leader := e.requireShardLeader(from, m.Shard); leader != nil {
			leader.HandleReleaseQuery(from, m)
		}
	case *protocol.ReleaseAck:
		e.runtime.HandleReleaseAck(m)
	case *protocol.SkipQuery:
		if leader := e.findCoordinatorLeader(m.Owner.Transaction.Coordinator); leader != nil && !leader.IsInterim() {
			e.runtime.HandleSkipQuery(from, leader, m)
		} else {
			e.sendRouteInfo(from, m.Owner.Transaction.Coordinator)
		}
	case *protocol.SkipAnswer:
		if leader := e.findShardLeader(m.Shard); leader != nil {
			leader.HandleSkipAnswer(m)
		}
	case *protocol.ClaimQuery:
		if release := e.env.Retries.GetRelease(m.Age); release > e.env.Clock.GetNow() {
			e.env.Links.Send(from, &protocol.ClaimRenewal{ClaimQuery: *m, Release: release})
		} else if e.findCoordinatorLeader(m.Coordinator) == nil {
			e.sendRouteInfo(from, m.Coordinator)
		}
	case *protocol.ClaimRenewal:
		if leader := e.findShardLeader(m.Shard); leader != nil {
			leader.HandleClaimRenewal(m)
		}
	case *protocol.WallClockQuery:
		e.env.Links.Send(from, &protocol.WallClock{WallClockQuery: *m, Reading: e.env.ReadWallClock()})
	case *protocol.WallClock:
		e.runtime.HandleWallClock(from, m)
	case *protocol.CreditProbe:
		e.runtime.HandleCreditProbe(from, m)
	case *protocol.Inquiry:
		e.handleInquiry(from, m)
	case *protocol.RouteQuery:
		e.sendRouteInfo(from, m.Group)
	case *protocol.RouteInfo:
		e.env.Routes.Update(m)
	case *protocol.Forward:
		if !e.gateway.HandleForward(from, m) {
			// A leader may accept one-shot transactions and refuse this request. Saying so would make the sender repeat it at once.
			e.env.Links.Send(from, e.newRouteInfo(m.Coordinator))
			e.env.Links.Send(from, &protocol.ForwardResult{ID: m.ID, IsRefused: true})
		}
	case *protocol.ForwardResult:
		e.gateway.HandleResult(from, m)
	case *protocol.LastCommitQuery:
		e.handleLastCommitQuery(from, m)
	case *protocol.LastCommit:
		e.handleLastCommit(m)
	case *protocol.SplitPage:
		if leader := e.requireShardLeader(from, m.Target); leader != nil {
			leader.HandleSplitPage(from, m)
		}
	case *protocol.SplitAck:
		if leader := e.findShardLeader(m.Source); leader != nil {
			leader.HandleSplitAck(m)
		}
	case *protocol.RevoteQuery:
		e.runtime.HandleRevoteQuery(from, m)
	case *protocol.RevoteAck:
		if leader := e.findShardLeader(m.Shard); leader != nil {
			leader.HandleRevoteAck(m)
		}
	}
}

func (e *Executor) handleCall(from ident.NodeID, call *protocol.Call) {
	leader := e.requireShardLeader(from, call.Shard)
	if leader == nil || !leader.IsAccepting() {
		e.env.Links.Send(from, &protocol.Reply{Activity: call.Activity, Status: protocol.ReplyRefused})
		return
	}
	refusal := leader.CheckRestoreGate(call)
	if refusal != nil {
		e.env.Links.Send(from, &protocol.Reply{Activity: call.Activity, Status: protocol.ReplyAborted, Err: refusal})
		return
	}
	leader.CountCall()
	e.runtime.HandleCall(from, leader, call)
}

func (e *Executor) handleOutcomes(from ident.NodeID, outcomes *protocol.Outcomes) {
	if outcomes.ShardMask == 0 {
		if leader := e.requireShardLeader(from, outcomes.Shard); leader != nil {
			leader.HandleOutcomes(from, outcomes)
		}
		return
	}
	for _, replica := range e.shards {
		if leader := replica.GetLeader(); leader != nil && outcomes.HasMaskedShard(leader.GetShard()) {
			leader.HandleOutcomes(from, outcomes)
		}
	}
}

func (e *Executor) handleExtend(from ident.NodeID, round *protocol.Extend) {
	for _, replica := range e.shards {
		if replica.HandleExtend(from, round) {
			return
		}
	}
	e.sendRouteInfo(from, round.Shard)
}

func (e *Executor) handleInquiry(from ident.NodeID, inquiry *protocol.Inquiry) {
	e.env.Routes.Update(&protocol.RouteInfo{Group: inquiry.Shard, Leader: from, Term: inquiry.ShardTerm})
	replica := e.findCoordinator(inquiry.Coordinator)
	isForwarded := inquiry.ShardTerm == 0
	if replica == nil || isForwarded && replica.GetLeader() == nil {
		return
	}
	replica.HandleInquiry(from, inquiry)
	if replica.GetLeader() == nil || !e.env.Links.IsRelayed(from) {
		e.sendRouteInfo(from, inquiry.Coordinator)
	}
	// Only the leader can log the entry that closes an intent's release time, and the shard may not reach it.
	if leader := e.newRouteInfo(inquiry.Coordinator).Leader; leader != e.env.Self && e.env.Topology.GetNode(leader) != nil {
		e.env.Links.Send(leader, &protocol.Inquiry{Pair: inquiry.Pair})
	}
}

func (e *Executor) findShardLeader(group ident.GroupID) *shard.Leader {
	for _, replica := range e.shards {
		if leader := replica.GetLeader(); leader != nil && leader.GetShard() == group {
			return leader
		}
	}
	return nil
}

// requireShardLeader returns the shard's leader, or tells the sender of a misrouted message where it is.
func (e *Executor) requireShardLeader(from ident.NodeID, group ident.GroupID) *shard.Leader {
	leader := e.findShardLeader(group)
	if leader == nil {
		e.sendRouteInfo(from, group)
	}
	return leader
}

func (e *Executor) findCoordinator(group ident.GroupID) *coordinator.Replica {
	for _, replica := range e.coordinators {
		if replica.GetGroup() == group {
			return replica
		}
	}
	return nil
}

func (e *Executor) findCoordinatorLeader(group ident.GroupID) *coordinator.Leader {
	if replica := e.findCoordinator(group); replica != nil {
		return replica.GetLeader()
	}
	return nil
}

func (e *Executor) newRouteInfo(group ident.GroupID) *protocol.RouteInfo {
	info := &protocol.RouteInfo{Group: group}
	if m := e.machines[group]; m != nil {
		info.Leader, info.Term = m.knownLeader.leader, m.knownLeader.term
	}
	return info
}

func (e *Executor) sendRouteInfo(to ident.NodeID, group ident.GroupID) {
	info := e.newRouteInfo(group)
	if leader := e.findShardLeader(group); leader != nil {
		info.IsAccepting = leader.IsAccepting()
	} else if leader := e.findCoordinatorLeader(group); leader != nil {
		info.IsAccepting = leader.IsAccepting(false)
	}
	e.env.Links.Send(to, info)
}
