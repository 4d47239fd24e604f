// Package directory has the newest committed descriptor that a node knows of each group, hosted or not, and the state
// of the node's replica of that group. The entry of a deleted replica is its tombstone (rule N4).
package directory

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// PageLength is the number of entries that one digest covers, and that one message carries at most.
const PageLength = 256

// Directory is the table of all known groups. The zero value is empty.
type Directory struct {
	// Entries is indexed by group ID. An element is nil for an unknown group.
	Entries  []*Entry
	changed  []*Entry
	revision uint64
}

// FindEntry returns nil for an unknown group.
func (d *Directory) FindEntry(id ident.GroupID) *Entry {
	if int(id) >= len(d.Entries) {
		return nil
	}
	return d.Entries[id]
}

// AddEntry adds an unknown group, without a replica.
func (d *Directory) AddEntry(id ident.GroupID, descriptor topology.Descriptor) *Entry {
	d.Entries = container.Extend(d.Entries, int(id)+1)
	d.Entries[id] = &Entry{Group: id, Descriptor: descriptor}
	return d.Entries[id]
}

// SetDescriptor replaces the descriptor of e, and records that change.
func (d *Directory) SetDescriptor(e *Entry, next topology.Descriptor) {
	e.Descriptor = next
	d.revision++
	d.changed = append(d.changed, e)
}

// GetRevision returns the number of calls of SetDescriptor.
func (d *Directory) GetRevision() uint64 { return d.revision }

// HasChanges reports that TakeChanges would return an entry.
func (d *Directory) HasChanges() bool { return len(d.changed) > 0 }

// TakeChanges returns each entry that has changed since the last call once, in the order of the groups.
func (d *Directory) TakeChanges() []*Entry {
	changed := d.changed
	d.changed = nil
	slices.SortFunc(changed, func(left, right *Entry) int { return cmp.Compare(left.Group, right.Group) })
	return slices.Compact(changed)
}

// PutDigests encodes one checksum for each page of entries, from which a peer finds the descriptors that d may lack.
func (d *Directory) PutDigests(w *wire.Writer) {
	for page := range slices.Chunk(d.Entries, PageLength) {
		w.PutUint32(computePageDigest(listLoggedEntries(page)))
	}
}

// ListDifferingPages reads a peer's output of PutDigests, and returns the logged entries of each page that differs.
func (d *Directory) ListDifferingPages(r *wire.Reader) (pages [][]*Entry) {
	for page := range slices.Chunk(d.Entries, PageLength) {
		digest, logged := r.GetUint32(), listLoggedEntries(page)
		if len(logged) > 0 && digest != computePageDigest(logged) {
			pages = append(pages, logged)
		}
	}
	return pages
}

// listLoggedEntries returns the entries of page that the topology alone does not imply.
func listLoggedEntries(page []*Entry) (logged []*Entry) {
	for _, e := range page {
		if e != nil && e.Descriptor.Epoch > 0 {
			logged = append(logged, e)
		}
	}
	return logged
}

func computePageDigest(logged []*Entry) uint32 {
	var w wire.Writer
	for _, e := range logged {
		w.PutUint32(uint32(e.Group))
		w.PutUint(e.Descriptor.Epoch)
	}
	return crc32.ChecksumIEEE(w.Data)
}
