package fleet

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"
)

const dialInterval = 200 * time.Millisecond

// Generator is a generator's end of its connection to the primary.
type Generator struct {
	Assignment
	primary *connection
}

// JoinPrimary dials endpoint until the primary accepts or ctx ends, and receives the assignment.
func JoinPrimary(ctx context.Context, endpoint Endpoint) (*Generator, error) {
	for {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.address)
		if err == nil {
			g := &Generator{primary: newConnection(tls.Client(socket, endpoint.tlsConfig))}
			if err := g.primary.receiveMessage(ctx, &g.Assignment); err != nil {
				g.Close()
				return nil, err
			}
			return g, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no primary listens at %s: %w", endpoint.address, err)
		case <-time.After(dialInterval):
		}
	}
}

// AwaitStart reports that the generator is ready, and returns at Primary.StartTraffic.
func (g *Generator) AwaitStart(ctx context.Context) error {
	if err := g.primary.sendMessage(signalReady); err != nil {
		return err
	}
	return g.primary.receiveMessage(ctx, new(signal))
}

// WatchPrimary calls divertTraffic at Primary.DivertTraffic. It returns the error that ends the connection.
func (g *Generator) WatchPrimary(ctx context.Context, divertTraffic func()) error {
	for {
		if err := g.primary.receiveMessage(ctx, new(signal)); err != nil {
			return err
		}
		divertTraffic()
	}
}

// SendResult ends the generator's part of the run.
func (g *Generator) SendResult(result Result) error { return g.primary.sendMessage(result) }

// Close closes the connection.
func (g *Generator) Close() { g.primary.closeSocket() }
