package server

import (
	"net/http"
	"strconv"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// instanceHeader has the decimal nonce of the instance that a client expects, or anyInstance, and in a response the node's.
const instanceHeader, anyInstance = "Fencetx-Instance", "0"

// generationHeader has the decimal counter of the node's generation, in each response that has instanceHeader.
const generationHeader = "Fencetx-Generation"

// membershipHeader joins those once the cluster has a removed node. Its number grows with each addition and removal of a
// node, and so tells a client when to read the removed_urls of DescribeCluster.
const membershipHeader = "Fencetx-Membership"

// publishMembership sets the value of membershipHeader.
func (s *Server) publishMembership(layout *topology.Topology) {
	var version int
	if removedCount := len(layout.Nodes) - len(layout.ListMembers()); removedCount > 0 {
		version = len(layout.Nodes) + removedCount
	}
	s.membershipVersion.Store(uint64(version))
}

// addGeneration returns a done that sets protocol.Response.Generation.
func (s *Server) addGeneration(kind protocol.RequestKind, done func(protocol.Response)) func(protocol.Response) {
	counter := s.lifecycle.GetState().Generation.Counter
	if counter == 0 || kind == protocol.RequestBegin || kind == protocol.RequestRenew {
		return done
	}
	return func(response protocol.Response) {
		response.Generation = counter
		done(response)
	}
}

// GetInstance returns the cluster instance of the node's data directory.
func (s *Server) GetInstance() *rpc.Instance { return s.instance.Load() }

// publishInstance sets the result of GetInstance.
func (s *Server) publishInstance() {
	id := s.lifecycle.GetState().Instance
	s.instance.Store(&rpc.Instance{Nonce: id.Nonce, CreatedAtMs: id.CreatedAt})
}

// checkInstance refuses a request that expects another instance. It answers only a request that has instanceHeader with that header.
func (s *Server) checkInstance(writer http.ResponseWriter, request *http.Request) error {
	expected := request.Header[instanceHeader]
	if len(expected) == 0 {
		return nil
	}
	nonce := s.GetInstance().GetNonce()
	if nonce == 0 {
		return txerror.New(txerror.Unavailable, "node %s has a new data directory, and has not joined the cluster yet", s.config.Name)
	}
	actual := strconv.FormatUint(nonce, 10)
	if expected[0] != anyInstance && expected[0] != actual {
		return protocol.NewClusterReplacedError(s.config.Name)
	}
	writer.Header().Set(instanceHeader, actual)
	writer.Header().Set(generationHeader, strconv.FormatUint(s.lifecycle.GetState().Generation.Counter, 10))
	if version := s.membershipVersion.Load(); version > 0 {
		writer.Header().Set(membershipHeader, strconv.FormatUint(version, 10))
	}
	return nil
}
