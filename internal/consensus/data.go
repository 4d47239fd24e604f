package consensus

import "github.com/galloway-freight/fencetx/internal/protocol/ident"

// Data is a payload with log entries or a part of a snapshot.
type Data struct {
	Group   ident.GroupID
	Payload []byte
	// IsUrgent is as in Config.Send. IsCommitted reports that the receiver is catching up.
	IsUrgent, IsCommitted bool
	// IsForSuccessor reports log entries for the preferred leader. Until it has them, the sender carries its load too.
	IsForSuccessor bool
}

// DataSender is Config.Send for payloads that may take long to transfer. It should keep the order of each group's
// Data, and may let the payloads of Config.Send overtake it.
type DataSender interface {
	SendData(to ident.NodeID, data Data)
	// GetUnsentBytes returns the size of the Data that has not left yet. No timeout repeats Data meanwhile.
	GetUnsentBytes(to ident.NodeID, group ident.GroupID) int
}

// sendData is sendMessage for Data.
func (g *group) sendData(m *member, isUrgent, isCommitted bool) {
	sender := g.host.config.DataSender
	if sender == nil {
		g.sendMessage(m, isUrgent)
	} else if g.maySend(m) {
		sender.SendData(m.peer.id, Data{Group: g.id, Payload: g.host.encoder.Data, IsUrgent: isUrgent, IsCommitted: isCommitted,
			IsForSuccessor: m.rank == 0 && m.transfer == nil})
	}
}

func (g *group) getUnsentBytes(m *member) int {
	if g.host.config.DataSender == nil {
		return 0
	}
	return g.host.config.DataSender.GetUnsentBytes(m.peer.id, g.id)
}
