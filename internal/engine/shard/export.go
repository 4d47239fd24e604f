package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// SkipLostEntries prepares the replica of an export for an entry that does not follow the last one. The open slots
// become intents, because a later entry's distances in the slot log count runs that the replica lacks.
func (s *Replica) SkipLostEntries() {
	s.store.applyStaged()
	_ = s.convertSlotLog() // The export fails anyway.
	s.hasLostEntries = true
}

// ExportState passes each readable record and each intent to visit. The replica must not be used afterwards.
func (s *Replica) ExportState(visit func(inspection.ExportedItem) error) error {
	s.store.applyStaged()
	return errors.Join(s.exportRecords(visit), s.exportOpenTransactions(visit))
}

func (s *Replica) exportOpenTransactions(visit func(inspection.ExportedItem) error) error {
	err := s.convertSlotLog()
	s.transactions.getAll().Visit(func(id ident.TransactionID, logged *loggedTransaction) {
		if err == nil {
			changes := append(slices.Concat(logged.getEarlierChanges()...), logged.changes...)
			err = ExportIntents(visit, gap.Intent{ID: id, Changes: changes})
		}
	})
	return err
}

func (s *Replica) exportRecords(visit func(inspection.ExportedItem) error) error {
	visitPair := func(key, stored []byte) error {
		value, err := decodeStoredValue(key, bytes.Clone(stored))
		if err != nil || value.Kind == protocol.ValueAbsent {
			return err
		}
		decodedKey := &protocol.Key{Space: protocol.Space(key[0]), Name: string(key[1:])}
		return visit(inspection.ExportedItem{Kind: inspection.KindRecord, Key: decodedKey, Value: &value})
	}
	isChanged := map[string]bool{}
	for write := range s.store.dirty.iterateWrites() {
		isChanged[string(write.Key)] = true
		if err := visitPair(write.Key, write.Value); err != nil {
			return err
		}
	}
	iterator, err := s.store.checkpointed.NewIterator(storage.KeyRange{Upper: []byte{storage.DerivedKeyTag}})
	if err != nil {
		return err
	}
	for key, stored, ok := iterator.Next(); ok && err == nil; key, stored, ok = iterator.Next() {
		if !isChanged[string(key)] {
			err = visitPair(key, stored)
		}
	}
	return errors.Join(err, iterator.Close())
}
