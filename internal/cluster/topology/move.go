package topology

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// RecordMove is the part of a Change that describes a shardmap.Move. Change.Group is its source.
type RecordMove struct {
	Target         string `toml:"target" json:"target"`
	Lower          uint64 `toml:"lower" json:"lower"`
	Upper          uint64 `toml:"upper" json:"upper"`
	LowerPartition uint64 `toml:"lower-partition" json:"lower_partition"`
	UpperPartition uint64 `toml:"upper-partition" json:"upper_partition"`
}

// MovesRecords reports whether the change gives records another owner.
func (c Change) MovesRecords() bool { return c.Kind == ChangeMoveRecords }

// NewMoveChange returns the change for move, whose shards must be in t.
func (t *Topology) NewMoveChange(move shardmap.Move) Change {
	return Change{Kind: ChangeMoveRecords, Group: t.GetGroup(move.Source).Name, Move: RecordMove{Target: t.GetGroup(move.Target).Name,
		Lower: move.Range.Lower, Upper: move.Range.Upper, LowerPartition: move.Partitions.Lower, UpperPartition: move.Partitions.Upper}}
}

func (c Change) describeMove() string {
	return fmt.Sprintf("move hashes [%d, %d) and global partitions [%d, %d) of %s to %s",
		c.Move.Lower, c.Move.Upper, c.Move.LowerPartition, c.Move.UpperPartition, c.Group, c.Move.Target)
}

func putRecordMove(w *wire.Writer, move RecordMove) {
	w.PutString(move.Target)
	for _, bound := range [...]uint64{move.Lower, move.Upper, move.LowerPartition, move.UpperPartition} {
		w.PutUint(bound)
	}
}

func getRecordMove(r *wire.Reader) RecordMove {
	return RecordMove{Target: r.GetString(), Lower: r.GetUint(), Upper: r.GetUint(), LowerPartition: r.GetUint(), UpperPartition: r.GetUint()}
}

func (t *Topology) moveRecords(change Change) error {
	source, target := t.FindGroup(change.Group), t.FindGroup(change.Move.Target)
	if source == nil || target == nil {
		return fmt.Errorf("group %.64q or %.64q is unknown", change.Group, change.Move.Target)
	}
	next, err := t.shardMap.ApplyMove(shardmap.Move{Source: source.ID, Target: target.ID,
		Range:      shardmap.HashRange{Lower: change.Move.Lower, Upper: change.Move.Upper},
		Partitions: shardmap.HashRange{Lower: change.Move.LowerPartition, Upper: change.Move.UpperPartition}})
	if err != nil {
		return fmt.Errorf("%s: %w", change, err)
	}
	t.shardMap = next
	return nil
}
