package engine

import (
	"math/rand/v2"

	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func (e *Executor) newGate() *admission.Gate {
	env := &e.env
	return admission.NewGate(admission.Config{NodeCount: env.Topology.CountCallerNodes(), Random: rand.New(env.Random),
		GetLeader: env.Routes.GetLeader, GetUnsentCount: env.Routes.GetUnsentCount, SendProbe: e.sendCreditProbe,
		IsRelayed: env.Links.IsRelayed, GetSite: func(node ident.NodeID) int { return env.Topology.GetNode(node).Site }})
}

func (e *Executor) sendCreditProbe(group ident.GroupID, node ident.NodeID, sequence uint32) {
	e.env.Links.Send(node, &protocol.CreditProbe{Group: group, Sequence: sequence,
		SentAt: e.env.Clock.GetElapsed(), ExecutorIndex: uint8(e.index)})
}
