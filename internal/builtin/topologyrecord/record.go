// Package topologyrecord locates and encodes the record of the committed topology, which package membership writes.
package topologyrecord

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// Shard stores the record Key. It is the first shard of the first site.
	Shard ident.GroupID = 1

	formatVersion = 1
)

// Key names the record of the committed topology. A backup omits its space.
var Key = protocol.Key{Space: protocol.SpaceMetadata, Name: "topology"}

// EncodeChanges returns the value of the record Key, which is also the form in which a node stores its topology.
func EncodeChanges(changes []topology.Change) []byte {
	w := wire.Writer{Data: []byte{formatVersion}}
	topology.PutChanges(&w, changes)
	return w.Data
}

// DecodeChanges is the inverse of EncodeChanges. An empty value has no changes.
func DecodeChanges(value []byte) ([]topology.Change, error) {
	if len(value) == 0 {
		return nil, nil
	}
	if value[0] != formatVersion {
		return nil, fmt.Errorf("the topology has format version %d, expected %d", value[0], formatVersion)
	}
	r := wire.Reader{Data: value[1:]}
	changes := topology.GetChanges(&r)
	return changes, r.Err
}

// DecodeVersion returns the number of changes in value without decoding them.
func DecodeVersion(value []byte) int {
	r := wire.Reader{Data: value}
	r.GetByte()
	return r.GetCount()
}

// CheckSites returns a retryable error if value, which is that of the record Key, adds a site that layout lacks.
func CheckSites(value []byte, layout *topology.Topology) error {
	changes, err := DecodeChanges(value)
	for _, change := range changes {
		if change.Kind == topology.ChangeAddSite && layout.FindSite(change.Site) == nil {
			return txerror.New(txerror.Unavailable, "site %s has joined the cluster, and the client or its node has not learned of it yet", change.Site)
		}
	}
	return err
}
