package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The methods of Host in this file are only for one on read-only storage that exchanges no message.

// OpenSetAsideLog returns the read-only log in the store of a set-aside replica.
func OpenSetAsideLog(store storage.Store) (storage.Log, error) {
	log := &setAsideLog{}
	for {
		record, err := store.Get(getSetAsideLogKey(len(log.records)))
		switch {
		case err != nil:
			return log, fmt.Errorf("read the log: %w", err)
		case record != nil:
			log.records = append(log.records, record)
		case len(log.records) == 0:
			return log, errors.New("the log is missing")
		default:
			return log, nil
		}
	}
}

// setAsideLog has a record for each run of consecutive entries.
type setAsideLog struct {
	storage.ReadOnlyLog
	records [][]byte
}

func (l *setAsideLog) Replay(visit func(storage.Position, []byte) error) error {
	for index, record := range l.records {
		if err := visit(storage.Position(index+1), record); err != nil {
			return err
		}
	}
	return nil
}

func (l *setAsideLog) GetDamage() storage.LogDamage {
	if len(l.records) < 2 {
		return storage.LogDamage{}
	}
	return storage.LogDamage{Position: storage.Position(len(l.records) - 1), Reason: "entries are missing"}
}

func (l *setAsideLog) GetDurable() (storage.Position, error) {
	return storage.Position(len(l.records)), nil
}

// ApplyWholeLog gives the machine of a hosted group all that is readable: the checkpoint, and every stored entry, because
// the replica may not have learned that one was committed. It calls skipLostEntries before an entry that does not
// continue the machine's state. It returns an error unless the replica is intact, and the machine is usable also then.
func (h *Host) ApplyWholeLog(id ident.GroupID, skipLostEntries func()) error {
	g := h.groupsByID[id]
	hasState, err := g.restoreReadableCheckpoint()
	last := g.manifest.last
	var applyErr error
	for _, run := range g.listLogRuns() {
		if run.GetLastIndex() <= g.manifest.last.Index || last.IsAtLeast(run.GetLastID()) {
			continue
		}
		if !hasState || !run.ContainsEntry(last) {
			skipLostEntries()
			err = errors.Join(err, fmt.Errorf("the state before entry %d is incomplete", run.Base.Index+1))
			hasState, last = true, entrylog.ID{Index: max(run.Base.Index, g.manifest.last.Index)}
		}
		for index := last.Index + 1; index <= run.GetLastIndex(); index++ {
			if entry := run.GetEntry(index); isProposal(entry.Data) {
				if err := g.machine.Apply(entry.GetTerm(), entry.Data); err != nil {
					skipLostEntries()
					applyErr = fmt.Errorf("apply entry %d: %w", index, err)
				}
			}
		}
		last = run.GetLastID()
	}
	if reason := g.directoryEntry.Damage.GetReason(); reason != "" {
		err = fmt.Errorf("the replica is damaged: %s", reason)
	}
	return errors.Join(err, applyErr)
}

// restoreReadableCheckpoint reports whether the machine has its state as of g.manifest, apart from damaged records.
func (g *group) restoreReadableCheckpoint() (hasState bool, _ error) {
	m, err := g.readManifest()
	if m.last.Index == 0 && (err != nil || g.isCheckpointDamaged()) {
		m = manifest{generation: g.findReadableGeneration()}
	}
	g.manifest = m
	records := salvagedRecords{g.newRecordReader()}
	state, stateErr := g.readState()
	if stateErr == nil {
		stateErr = g.machine.Restore(state, records)
	}
	if stateErr != nil {
		return false, errors.Join(err, stateErr, g.machine.Restore(nil, records))
	}
	// The copy of a set-aside replica omits a damaged state.
	return len(state) > 0 || m.last.Index == 0, err
}

// findReadableGeneration returns the first generation that has a readable key, or 0.
func (g *group) findReadableGeneration() uint32 {
	iterator := storage.NewSalvageIterator(g.host.config.Store, storage.KeyRange{Lower: getGenerationPrefix(g.id, 0), Upper: GetKeyRange(g.id).Upper})
	defer iterator.Close() //nolint:errcheck // The caller knows of the damage.
	if key, _, ok := iterator.Next(); ok {
		return binary.BigEndian.Uint32(bytes.TrimPrefix(key, getManifestKey(g.id)))
	}
	return 0
}

// salvagedRecords has iterators that continue after damage.
type salvagedRecords struct{ *sectionReader }

// NewIterator implements Records.
func (r salvagedRecords) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	iterator := storage.NewSalvageIterator(r.group.host.config.Store, r.getAbsoluteRange(keyRange))
	return &relativeIterator{Iterator: iterator, prefix: r.section.Lower}, nil
}

// CheckHiddenReplicas returns an error if the storage may have data of a replica that the Host has not opened.
func (h *Host) CheckHiddenReplicas() (err error) {
	for _, id := range slices.Sorted(maps.Keys(h.unclaimed)) {
		err = errors.Join(err, fmt.Errorf("the topology lacks group %d, of which the node has data", id))
	}
	for _, e := range h.directory.Entries {
		if e != nil && h.groupsByID[e.Group] == nil && e.Damage.GetReason() != "" {
			err = errors.Join(err, fmt.Errorf("damage may hide a replica of group %d: %s", e.Group, e.Damage.GetReason()))
		}
	}
	return err
}
