package server

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/galloway-freight/fencetx/internal/server/grpcport"
	"github.com/galloway-freight/fencetx/internal/socket"
)

// openGRPCPort binds the gRPC port, if the node has one, with the limits of the client port.
func (s *Server) openGRPCPort() error {
	address := s.config.GRPCListenAddress
	if address == "" {
		return nil
	}
	listener, err := socket.Listen(address)
	if errors.Is(err, syscall.EADDRINUSE) && s.config.IsDevelopment() {
		// `dev` takes the port from the ephemeral range, and reserves it only while it runs.
		s.logger.Warn("grpc-listen-address is in use; selecting a free port", "address", address)
		listener, err = socket.Listen(net.JoinHostPort(getHostName(address), "0"))
	}
	if err != nil {
		return fmt.Errorf("bind grpc-listen-address: %w", err)
	}
	s.grpcServer = grpcport.NewServer(grpcport.Config{
		Listener: s.limitConnections(listener), TLS: s.clientTLS, Logger: s.logger, Batches: &s.batches,
		HandshakeTimeout: s.httpServer.ReadHeaderTimeout, IOTimeout: s.httpServer.ReadTimeout, IdleTimeout: idleTimeout,
		MaxConcurrentStreams: maxConcurrentStreams, MaxHeaderBytes: maxHeaderBytes,
	})
	return nil
}

// getGRPCURL returns "" if the node has no gRPC port.
func (s *Server) getGRPCURL() string {
	if s.grpcServer == nil {
		return ""
	}
	return s.config.Cluster.GetMember(s.config.ID).GetURLWithPort(s.grpcServer.GetPort())
}
