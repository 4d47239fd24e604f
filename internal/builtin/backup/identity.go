package backup

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// legacyNonce is that of instance.Legacy, which all clusters of release 0.1.0 share. Only a greater identity is unique.
const legacyNonce = 1

// These records, in the shard of locateMarker, have Header.LegacyID and Header.Ancestors. Each is written once.
var (
	legacyIDKey  = protocol.Key{Space: protocol.SpaceMetadata, Name: "legacy-id"}
	ancestorsKey = protocol.Key{Space: protocol.SpaceMetadata, Name: "ancestors"}
)

func encodeIdentities(identities ...uint64) []byte {
	var w wire.Writer
	for _, identity := range identities {
		w.PutFixed(identity)
	}
	return w.Data
}

func decodeIdentities(data []byte) (identities []uint64) {
	for r := (&wire.Reader{Data: data}); r.HasMore() && r.Err == nil; {
		identities = append(identities, r.GetFixed())
	}
	return identities
}

// decodeIdentity returns 0 for empty data.
func decodeIdentity(data []byte) uint64 { return (&wire.Reader{Data: data}).GetFixed() }

// putIfAbsent returns the value that key has afterwards.
func putIfAbsent(a nodeapi.Activity, layout *topology.Topology, key protocol.Key, data []byte) ([]byte, error) {
	stored, err := a.Access(a.GetContext(), locateMarker(layout), protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
	if err == nil && stored.Kind == protocol.ValueAbsent {
		stored = protocol.Value{Kind: protocol.ValueBytes, Bytes: slices.Clone(data)}
		_, err = a.Access(a.GetContext(), locateMarker(layout), protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: stored})
	}
	return slices.Clone(stored.Bytes), err
}

// EnsureIdentity returns the result of Header.getIdentity for c. It gives a legacy cluster its ID if it has none.
func (c Cluster) EnsureIdentity(ctx context.Context) (uint64, error) {
	nonce := c.GetInstance().GetNonce()
	if nonce != legacyNonce {
		return nonce, nil
	}
	legacyID, err := c.ensureLegacyID(ctx)
	return max(legacyID, nonce), err
}

// DescribeCluster returns a Header with only the fields that identify c and its ancestors.
func (c Cluster) DescribeCluster(ctx context.Context) (header Header, _ error) {
	if _, err := c.EnsureIdentity(ctx); err != nil {
		return header, err
	}
	err := retryScan(func() error {
		snapshot, err := c.pinRecords(ctx, scan.OpenCluster)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		header, err = c.readIdentity(ctx, snapshot)
		return err
	})
	return header, err
}

func (c Cluster) ensureLegacyID(ctx context.Context) (uint64, error) {
	result, _, err := c.Run(ctx, protocol.RequestRun, ProcedureName, append([]byte{requestLegacyID}, encodeIdentities(max(rand.Uint64(), legacyNonce+1))...))
	return decodeIdentity(result), err
}

// recordAncestors requires that the restore of backup has started.
func (c Cluster) recordAncestors(ctx context.Context, backup Header) error {
	w := wire.Writer{Data: []byte{requestAncestors}}
	w.PutString(backup.ID)
	_, _, err := c.Run(ctx, protocol.RequestRun, ProcedureName, append(w.Data, encodeIdentities(backup.getLineage()...)...))
	return err
}

// readValue returns the bytes of a record whose name is no prefix of another's.
func readValue(ctx context.Context, snapshot *scan.Snapshot, shard ident.GroupID, key protocol.Key) (data []byte, _ error) {
	for record, err := range snapshot.Iterate(ctx, scan.Range{Shards: []protocol.Owner{{Shard: shard}}, Prefix: protocol.NewPrefix(key.Space, key.Name)}) {
		if err != nil {
			return nil, err
		}
		data = record.Value.Bytes
	}
	return data, nil
}

// readIdentity returns a Header with only the fields that describe the cluster.
func (c Cluster) readIdentity(ctx context.Context, snapshot *scan.Snapshot) (h Header, _ error) {
	if instance := c.GetInstance(); instance != nil {
		h.Instance, h.InstanceCreatedAt = instance.Nonce, time.UnixMilli(instance.CreatedAtMs).UTC()
	}
	if h.Instance <= legacyNonce {
		data, err := readValue(ctx, snapshot, locateMarker(c.GetLayout()), legacyIDKey)
		if err != nil {
			return h, err
		}
		h.LegacyID = decodeIdentity(data)
	}
	marker, err := readShardMarker(ctx, snapshot, locateMarker(c.GetLayout()))
	if err == nil && marker.State == protocol.RestoreFinished {
		h.RestoredID = marker.BackupID
		var data []byte
		data, err = readValue(ctx, snapshot, locateMarker(c.GetLayout()), ancestorsKey)
		h.Ancestors = hex.EncodeToString(data)
	}
	return h, err
}

// Origin is what the manifest of an archive's file shows of the cluster that wrote it.
type Origin struct {
	// Identity is the result of EnsureIdentity, or 0 in a manifest of version 1.
	Identity  uint64
	CreatedAt time.Time
	// Receipt is the key of the first receipt, which a shard of that cluster has unless Identity is 0.
	Receipt protocol.Key
}

// ContinuesInstance reports whether c is the cluster of origin, or descends from it by finished restores.
func (c Cluster) ContinuesInstance(ctx context.Context, origin Origin) (isContinued bool, _ error) {
	if origin.Identity > legacyNonce && origin.Identity == c.GetInstance().GetNonce() {
		return true, nil
	}
	err := retryScan(func() error {
		snapshot, err := c.pinRecords(ctx, scan.OpenIncompleteCluster)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		isContinued, err = c.matchOrigin(ctx, snapshot, origin)
		return err
	})
	return isContinued, err
}

func (c Cluster) matchOrigin(ctx context.Context, snapshot *scan.Snapshot, origin Origin) (bool, error) {
	current, err := c.readIdentity(ctx, snapshot)
	switch {
	case err != nil:
		return false, err
	case origin.Identity == 0:
		return current.hasSameInstance(Header{CreatedAt: origin.CreatedAt}), nil
	case origin.Identity > legacyNonce:
		return slices.Contains(current.getLineage(), origin.Identity), nil
	}
	for _, shard := range snapshot.ListShards() {
		if receipt, err := readValue(ctx, snapshot, shard, origin.Receipt); err != nil || len(receipt) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// IsBackupRequest reports whether request is one that a backup makes. None of them changes a record of an application.
func IsBackupRequest(request *protocol.Request) bool {
	return request.Procedure == protocol.ScanProcedure && request.Kind == protocol.RequestRunSnapshot ||
		request.Procedure == ProcedureName && request.Kind == protocol.RequestRun && len(request.Arguments) > 0 && request.Arguments[0] == requestLegacyID
}
