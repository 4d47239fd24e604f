package server

import (
	"net/http"
	"strconv"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// instanceHeader has the decimal nonce of the instance that a client expects, or anyInstance, and in a response the node's.
const instanceHeader, anyInstance = "Fencetx-Instance", "0"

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
	return nil
}
