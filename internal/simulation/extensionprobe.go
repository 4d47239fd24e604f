package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// extensionProbe is a writer of a new pair that votes at once, and commits only after its first release time. The
// leader of x misses the extension rounds, and is deposed so that its last lease covers that time. Snapshots read x there.
type extensionProbe struct {
	*workload
	x *record
	// The peer of leader hosts the writer. contact follows the writer's coordinator, and is no replica of the shard.
	leader    faultTarget
	contact   ident.NodeID
	followers []ident.NodeID
	readers   []*harness.ClientTask
}

func (w *workload) runExtensionProbe() {
	// Several at once would leave no group a quorum.
	if !w.faults.isActive || w.hasExtensionProbe {
		return
	}
	w.hasExtensionProbe = true
	p, writer := &extensionProbe{workload: w}, w.newTransaction(false)
	writer.body = p.runWriter
	w.runOneShot(w.drawNode(), writer, protocol.Request{}, false)
	// The first reader appends the others.
	for index := 0; index < len(p.readers); index++ {
		p.readers[index].Wait()
	}
	w.hasExtensionProbe = false
}

// drawShard makes a few attempts to find a shard for which the writer's coordinator has a contact.
func (p *extensionProbe) drawShard(writer *scope) (shard ident.GroupID, exists bool) {
	for range 8 {
		shard = drawElement(p.generator, p.shards...)
		replicas := p.faults.topology.GetGroup(shard).Replicas
		p.contact = drawElement(p.generator, p.faults.topology.GetGroup(writer.transaction.id.Coordinator).Replicas...)
		p.leader, p.followers = faultTarget{p.cluster.GetNode(replicas[0]), writer.node.GetID()}, replicas[1:]
		if p.contact != p.leader.peer && !slices.Contains(replicas, p.contact) && !slices.Contains(replicas, p.leader.peer) {
			return shard, true
		}
	}
	return 0, false
}

func (p *extensionProbe) runWriter(s *scope) error {
	shard, exists := p.drawShard(s)
	if !exists {
		return nil
	}
	p.x = p.records.addPair(p.generator, []ident.GroupID{shard})
	value, releaseTime := p.newRegisterValue(), p.cluster.GetTime()+p.settings.Deadline
	if err := newBatchBody([]access{newPut(p.x, value), newPut(p.x.partner, value)})(s); err != nil {
		return err
	}
	endTime := releaseTime + p.settings.Lease/2
	p.readers = append(p.readers, p.cluster.Spawn(func() { p.runReaders(endTime) }))
	p.blockLinks(p.faults.getLinksTo(p.leader, func(node ident.NodeID) bool { return node == p.leader.peer }), endTime)
	pauseDuration := p.drawDuration(p.settings.Lease*2/5, p.settings.Lease*2/3)
	p.cluster.Schedule(p.getDelayUntil(releaseTime-pauseDuration), func() { p.deposeLeader(releaseTime, endTime) })
	p.cluster.Sleep(p.getDelayUntil(releaseTime + p.cluster.DrawDuration(p.settings.Lease/5)))
	return nil
}

func (p *extensionProbe) getDelayUntil(simulatedTime time.Duration) time.Duration {
	return max(simulatedTime-p.cluster.GetTime(), 0)
}

func (p *extensionProbe) blockLinks(links []*harness.Link, endTime time.Duration) {
	if p.faults.isActive {
		p.faults.scheduleUndo(p.getDelayUntil(endTime), p.faults.blockLinks(links))
	}
}

// deposeLeader leaves the leader only its contact, which does not hear the successor. A pause delays its resignation.
func (p *extensionProbe) deposeLeader(resumeTime, endTime time.Duration) {
	if !p.faults.isActive || !p.leader.IsRunning() {
		return
	}
	p.faults.counts["missed_rounds"]++
	p.cluster.Tracef("fault missed_rounds at node %d, which keeps its links to node %d", p.leader.GetID(), p.contact)
	p.blockLinks(p.faults.getLinksTo(p.leader, func(node ident.NodeID) bool { return node != p.contact }), endTime)
	contact := faultTarget{Node: p.cluster.GetNode(p.contact)}
	p.blockLinks(p.faults.getLinksTo(contact, func(node ident.NodeID) bool { return slices.Contains(p.followers, node) }), endTime)
	p.faults.scheduleUndo(p.getDelayUntil(resumeTime), p.faults.pauseNode(p.leader))
}

func (p *extensionProbe) runReaders(endTime time.Duration) {
	for p.cluster.GetTime() < endTime {
		p.readers = append(p.readers, p.cluster.Spawn(func() {
			reader := p.newTransaction(true)
			reader.body = newSequentialBody(newGet(p.x))
			p.runOneShot(p.leader.Node, reader, protocol.Request{MaxStaleness: time.Millisecond}, false)
		}))
		p.cluster.Sleep(p.cluster.DrawDuration(p.settings.Lease / 10))
	}
}
