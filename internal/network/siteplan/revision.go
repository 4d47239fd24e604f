package siteplan

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// revision is a planner's list of the relays of one site. It replaces the list that the topology implies.
type revision struct {
	site int
	// Of two revisions, the one with the higher number and then the higher planner applies.
	number  uint64
	planner ident.NodeID
	relays  []ident.NodeID
}

// compareRevisions also orders those of two processes of one planner.
func compareRevisions(left, right revision) int {
	return cmp.Or(cmp.Compare(left.number, right.number), cmp.Compare(left.planner, right.planner), slices.Compare(left.relays, right.relays))
}

// Revisions has the latest known revision of each site. Nodes exchange them whenever their digests differ, and store none.
type Revisions struct {
	// revisions is sorted by site.
	revisions []revision
	encoded   wire.Writer
	digest    uint32
}

func (r *Revisions) findSite(site int) (index int, exists bool) {
	return slices.BinarySearchFunc(r.revisions, site, func(known revision, site int) int { return known.site - site })
}

// HasSite reports whether site has a revision.
func (r *Revisions) HasSite(site int) bool {
	_, exists := r.findSite(site)
	return exists
}

// Revise replaces the relays of site.
func (r *Revisions) Revise(site int, planner ident.NodeID, relays []ident.NodeID) {
	next := revision{site: site, number: 1, planner: planner, relays: relays}
	if index, exists := r.findSite(site); exists {
		next.number += r.revisions[index].number
	}
	r.mergeRevision(next)
}

func (r *Revisions) mergeRevision(next revision) {
	switch index, exists := r.findSite(next.site); {
	case !exists:
		r.revisions = slices.Insert(r.revisions, index, next)
	case compareRevisions(next, r.revisions[index]) > 0:
		r.revisions[index] = next
	default:
		return
	}
	r.encoded.Data = r.encoded.Data[:0]
	for _, known := range r.revisions {
		r.encoded.PutCount(known.site)
		r.encoded.PutUint(known.number)
		r.encoded.PutUint32(uint32(known.planner))
		wire.PutList(&r.encoded, known.relays, func(w *wire.Writer, relay ident.NodeID) { w.PutUint32(uint32(relay)) })
	}
	r.digest = crc32.ChecksumIEEE(r.encoded.Data)
}

// GetDigest changes with the revisions. It is 0 while there is none.
func (r *Revisions) GetDigest() uint32 { return r.digest }

// GetEncoded returns the argument of another node's Merge. It is valid until the next change.
func (r *Revisions) GetEncoded() []byte { return r.encoded.Data }

// Merge takes the later revisions from a result of GetEncoded, up to any malformed one.
func (r *Revisions) Merge(encoded []byte) {
	for reader := (&wire.Reader{Data: encoded}); reader.HasMore(); {
		next := revision{site: int(reader.GetUint32()), number: reader.GetUint(), planner: ident.NodeID(reader.GetUint32()),
			relays: wire.GetList(reader, func(r *wire.Reader) ident.NodeID { return ident.NodeID(r.GetUint32()) })}
		// Each site has a group.
		if reader.Err != nil || next.site >= topology.MaxGroupCount || len(next.relays) > MaxRelaysPerSite {
			return
		}
		r.mergeRevision(next)
	}
}

// ApplyRevisions returns p with the revised relays that layout has. It replaces a removed one by a relay of p.
func (p Plan) ApplyRevisions(layout *topology.Topology, revisions *Revisions) Plan {
	revised := p
	revised.relays = slices.Clone(p.relays)
	for _, known := range revisions.revisions {
		if known.site >= len(p.relays) || len(p.relays[known.site]) == 0 {
			continue
		}
		var relays []ident.NodeID
		for index, id := range slices.Concat(known.relays, p.relays[known.site]) {
			node, isNeeded := layout.GetNode(id), index < len(known.relays) || len(relays) < len(p.relays[known.site])
			if isNeeded && node != nil && !node.IsRemoved && node.Site == known.site && !slices.Contains(relays, id) {
				relays = append(relays, id)
			}
		}
		revised.relays[known.site] = relays
	}
	return revised
}
