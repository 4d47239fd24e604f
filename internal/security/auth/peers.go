package auth

import (
	"maps"
	"sync"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// peerName is the Name of every node's Caller. No client can have it.
const peerName = "(node)"

// PeerSet has a Caller with the operator right for each node that gathers status. The zero value is ready for use.
type PeerSet struct {
	mutex   sync.Mutex
	callers map[ident.NodeID]*Caller
}

// GetOrCreateCaller returns the Caller of node.
func (s *PeerSet) GetOrCreateCaller(node ident.NodeID) *Caller {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callers == nil {
		s.callers = map[ident.NodeID]*Caller{}
	}
	if s.callers[node] == nil {
		s.callers[node] = newRevocableCaller(Client{Name: peerName, Rights: []Right{RightOperator}})
	}
	return s.callers[node]
}

// RevokeCaller ends the present and future streams of node.
func (s *PeerSet) RevokeCaller(node ident.NodeID) { s.GetOrCreateCaller(node).revoke(nil) }

// ClearRevocations lets the revoked nodes start streams again.
func (s *PeerSet) ClearRevocations() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.callers, func(_ ident.NodeID, caller *Caller) bool { return caller.IsRevoked() })
}
