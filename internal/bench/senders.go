package bench

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/bench/application"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/publicapi"
)

// The values of --protocol.
const (
	protocolGo   = "go"
	protocolGRPC = "grpc"
	protocolJSON = "json"
)

const scenarioApplication = "application"

// failoverSiteCount is the number of following sites on the ring to which a gRPC or JSON client can move.
const failoverSiteCount = 2

// createSenders sets r.senders, unless the scheduled traffic uses the freight clients.
func (r *run) createSenders() error {
	if r.protocol == protocolGo && r.scenario != scenarioApplication {
		return nil
	}
	r.senders, r.connections = make([][]driver.Sender, len(r.bed.Sites)), map[int]publicapi.Connection{}
	for site, clients := range r.siteClients {
		for position := range clients {
			sender, err := r.createSender(site, position)
			if err != nil {
				return err
			}
			r.senders[site] = append(r.senders[site], sender)
		}
	}
	return nil
}

func (r *run) createSender(site, position int) (driver.Sender, error) {
	if r.scenario == scenarioApplication {
		return application.NewClient(r.siteClients[site][position]), nil
	}
	var connections []publicapi.Connection
	for offset := range 1 + failoverSiteCount {
		nodes := r.selectEntryNodes((site + offset) % len(r.bed.Sites))
		connection, err := r.getOrDialConnection(nodes[position%len(nodes)])
		if err != nil {
			return nil, err
		}
		connections = append(connections, connection)
	}
	return publicapi.NewClient(connections), nil
}

func (r *run) getOrDialConnection(index int) (connection publicapi.Connection, err error) {
	switch node := r.bed.Nodes[index]; {
	case r.connections[index] != nil:
		return r.connections[index], nil
	case r.protocol == protocolGRPC:
		connection, err = publicapi.DialGRPC(cmp.Or(node.GRPCURL, node.URL), r.credentials)
	default:
		connection, err = publicapi.DialJSON(node.URL, r.credentials)
	}
	if err == nil {
		r.connections[index] = connection
	}
	return connection, err
}

// selectEntryNodes returns the nodes of a site through which this process sends.
func (r *run) selectEntryNodes(site int) []int {
	nodes := r.partition.SelectNodes(r.bed.GetEntryNodes(site))
	return nodes[:min(len(nodes), cmp.Or(r.entryNodeCount, len(nodes)))]
}

// listBookingReaders returns ledger.Ledger.BookingReaders.
func (r *run) listBookingReaders() (readers []ledger.BookingReader) {
	for _, sender := range slices.Concat(r.senders...) {
		if client, isApplication := sender.(*application.Client); isApplication {
			readers = append(readers, client)
		}
	}
	return readers
}
