package engine

import (
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A node whose topology lacks a running node may have an old disk or an outdated cluster file, and exchanges no frame
// with that node. So each refused dial carries an introduction: the instance, generation, topology and evidence of its sender.

// EncodeIntroduction implements transport.Introducer.
func (e *Engine) EncodeIntroduction() []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil
	}
	var w wire.Writer
	instance.PutID(&w, e.instance.Own)
	generation.PutID(&w, e.generation)
	topology.PutChanges(&w, e.topology.Changes)
	e.progress.PutAllEvidence(&w)
	return w.Data
}

// HandleIntroduction implements transport.Introducer. It ignores an empty node, which has no evidence, and a removed one.
func (e *Engine) HandleIntroduction(from ident.NodeID, introduction []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	r := &wire.Reader{Data: introduction}
	peerInstance, peerGeneration, changes := instance.ReadID(r), generation.ReadID(r), topology.GetChanges(r)
	peerTopology, err := e.topology.GetInitial().ApplyChanges(changes...)
	if r.Err != nil || err != nil || !peerInstance.IsValid() || !e.instance.Own.IsValid() {
		return
	}
	known, described := e.topology.GetNode(from), peerTopology.GetNode(from)
	if described == nil || described.IsRemoved || known != nil && known.IsRemoved {
		return
	}
	e.observeGeneration(peerInstance, peerGeneration)
	if known != nil || e.isClosed || e.err != nil {
		return
	}
	e.clock.Update()
	switch {
	case peerInstance != e.instance.Own:
		e.progress.ReportForeignNode(from)
	case peerGeneration == e.generation:
		if next, err := e.topology.MergeChanges(changes); err == nil {
			e.adoptTopology(next)
		}
		// Old disks may have committed other changes since, which give the later group IDs another meaning.
		e.progress.MergeAllEvidence(r, e.topology.CountCommonGroups(peerTopology))
	}
}
