package protocol

import (
	"slices"

	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// RestoreProcedure and ScanProcedure are the only procedures that a shard with an unfinished restore runs.
	RestoreProcedure = OperatorPrefix + "restore"
	ScanProcedure    = OperatorPrefix + "scan"
	// ReasonRestoreUnfinished is the reason with which such a shard refuses other work.
	ReasonRestoreUnfinished = "restore_unfinished"
	// ReasonClusterReplaced is the reason of NewClusterReplacedError.
	ReasonClusterReplaced = "cluster_replaced"
)

// NewClusterReplacedError returns the error for a node of another instance than the one that a client has used. Like that
// for an untrusted certificate, it means that the request did not run.
func NewClusterReplacedError(nodeName string) *txerror.Error {
	err := txerror.New(txerror.Unauthenticated,
		"node %s belongs to another instance of the cluster than the one that this client has used, as after a restore; create a new client", nodeName)
	err.Reason = ReasonClusterReplaced
	return err
}

// RestoreKey names the record, in each shard, that holds its RestoreMarker.
var RestoreKey = Key{Space: SpaceMetadata, Name: "restore"}

// RestoreState is the progress of a restore. Its values are part of the disk format.
type RestoreState uint8

// A restore passes through RestorePrepared, RestoreStarted and RestoreFinished.
const (
	RestoreAbsent RestoreState = iota
	// RestoreStarted means that the cluster may have some of the backup's records.
	RestoreStarted
	RestoreFinished
	// RestorePrepared means that applications are refused, and that no record has been restored.
	RestorePrepared
)

// RestoreMarker says which backup a cluster is restored from. It is stored as its state and then the ID.
type RestoreMarker struct {
	State    RestoreState
	BackupID string
}

// SelectLatestMarker returns the one of markers whose restore has advanced furthest, or the zero value.
func SelectLatestMarker(markers []RestoreMarker) RestoreMarker {
	for _, state := range [...]RestoreState{RestoreFinished, RestoreStarted, RestorePrepared} {
		if index := slices.IndexFunc(markers, func(m RestoreMarker) bool { return m.State == state }); index >= 0 {
			return markers[index]
		}
	}
	return RestoreMarker{}
}

// DecodeRestoreMarker is the inverse of EncodeValue.
func DecodeRestoreMarker(value Value) RestoreMarker {
	if len(value.Bytes) == 0 {
		return RestoreMarker{}
	}
	return RestoreMarker{RestoreState(value.Bytes[0]), string(value.Bytes[1:])}
}

// EncodeValue returns the value of the record RestoreKey.
func (m RestoreMarker) EncodeValue() Value {
	return Value{Kind: ValueBytes, Bytes: append([]byte{byte(m.State)}, m.BackupID...)}
}

// IsUnfinished reports whether the marker keeps applications from its shard.
func (m RestoreMarker) IsUnfinished() bool {
	return m.State == RestorePrepared || m.State == RestoreStarted
}

// NewRefusal returns the error for work that an unfinished restore excludes.
func (m RestoreMarker) NewRefusal(code txerror.Code) *txerror.Error {
	err := txerror.New(code, "the cluster has an unfinished restore of backup %s; repeat the restore unless it is running", m.BackupID)
	err.Reason = ReasonRestoreUnfinished
	return err
}
