package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"
)

// Primary is the primary's end of the connections to all generators.
type Primary struct{ generators []*connection }

// AcceptGenerators listens at endpoint for assignment.Partition.Count generators, gives each its own
// Partition.Index, and returns when all are ready to start.
func AcceptGenerators(ctx context.Context, endpoint Endpoint, assignment Assignment) (_ *Primary, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", endpoint.address)
	if err != nil {
		return nil, err
	}
	closeListener := func() { _ = listener.Close() } // Only a repeated Close fails.
	defer closeListener()
	defer context.AfterFunc(ctx, closeListener)()
	sockets := make(chan net.Conn)
	go acceptSessions(ctx, listener, endpoint.tlsConfig, sockets)
	p := &Primary{}
	defer func() {
		if err != nil {
			p.Close()
		}
	}()
	for assignment.Partition.Index = range assignment.Partition.Count {
		var socket net.Conn
		select {
		case socket = <-sockets:
		case <-ctx.Done():
			return nil, fmt.Errorf("%d of %d generators have joined at %s: %w", len(p.generators), assignment.Partition.Count, endpoint.address, ctx.Err())
		}
		generator := newConnection(socket)
		p.generators = append(p.generators, generator)
		if err := generator.sendMessage(assignment); err != nil {
			return nil, err
		}
	}
	for _, generator := range p.generators {
		if err := generator.receiveMessage(ctx, new(signal)); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// acceptSessions sends each authenticated connection to sessions, and closes the others, until listener fails.
func acceptSessions(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, sessions chan<- net.Conn) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			session := tls.Server(socket, tlsConfig)
			if err := session.HandshakeContext(handshakeContext); err == nil {
				select {
				case sessions <- session:
					return
				case <-ctx.Done():
				}
			}
			_ = socket.Close() // The other end reports the failure.
		}()
	}
}

func (p *Primary) broadcastSignal(message signal) (err error) {
	for _, generator := range p.generators {
		err = errors.Join(err, generator.sendMessage(message))
	}
	return err
}

// StartTraffic starts the run. Each generator's time 0 is the arrival of this message.
func (p *Primary) StartTraffic() error { return p.broadcastSignal(signalStart) }

// DivertTraffic moves the traffic of Assignment.DivertedSites to other sites.
func (p *Primary) DivertTraffic() error { return p.broadcastSignal(signalDivert) }

// CollectResults waits for the result of every generator. It fails as soon as one of them does.
func (p *Primary) CollectResults(ctx context.Context) ([]Result, error) {
	results := make([]Result, len(p.generators))
	receivers, ctx := errgroup.WithContext(ctx)
	for index, generator := range p.generators {
		receivers.Go(func() error { return generator.receiveMessage(ctx, &results[index]) })
	}
	return results, receivers.Wait()
}

// Close stops the generators that are still running.
func (p *Primary) Close() {
	for _, generator := range p.generators {
		generator.closeSocket()
	}
}
