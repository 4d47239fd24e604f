package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// history is what all replicas of a group must agree on.
type history struct {
	proposals [][]byte
	// leaders has the machine that led each term.
	leaders map[uint64]*testMachine
}

// testMachine fails the test on any violation of the Machine contract. Its state is the count of
// applied proposals. A proposal writes itself to one of a few keys, or deletes that key.
type testMachine struct {
	t       testing.TB
	history *history

	records          Records
	appliedCount     int
	dirty, inFlight  map[string][]byte
	restoreCount     int
	leaderTerm       uint64
	pendingProposals [][]byte
	// isHandoverBlocked makes PrepareHandover return false.
	isHandoverBlocked, isPreparing bool
	cancelCount                    int
	// skipsVerification disables verifyRecords until the next Restore.
	skipsVerification bool
	applyError        error
}

func getProposalWrite(proposal []byte) (key string, value []byte) {
	sequence := binary.BigEndian.Uint32(proposal)
	if sequence%7 != 0 {
		value = proposal
	}
	return string(rune('a' + sequence%23)), value
}

// encodeTestState pads the state, so that its chunk count rises and falls.
func encodeTestState(appliedCount int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(appliedCount)), bytes.Repeat([]byte{byte(appliedCount)}, appliedCount%5*1500)...)
}

func (m *testMachine) requireCondition(condition bool, description string) {
	if !condition {
		m.t.Helper()
		m.t.Fatalf("Machine contract violated at appliedCount=%d, leaderTerm=%d: %s", m.appliedCount, m.leaderTerm, description)
	}
}

func (m *testMachine) Restore(state []byte, records Records) error {
	m.requireCondition(m.leaderTerm == 0, "Restore during a leadership")
	m.records, m.dirty, m.inFlight, m.appliedCount = records, map[string][]byte{}, nil, 0
	m.restoreCount++
	m.skipsVerification = false
	if records == (damagedRecords{}) {
		return nil
	}
	if state != nil {
		m.appliedCount = int(binary.BigEndian.Uint32(state))
		m.requireCondition(bytes.Equal(state, encodeTestState(m.appliedCount)), "state is damaged")
	}
	m.verifyRecords()
	return nil
}

// verifyRecords compares the stored records, overlaid with the later changes, with the history.
func (m *testMachine) verifyRecords() {
	if m.skipsVerification {
		return
	}
	expected, actual := map[string][]byte{}, map[string][]byte{}
	for _, proposal := range m.history.proposals[:m.appliedCount] {
		key, value := getProposalWrite(proposal)
		expected[key] = value
	}
	iterator, err := m.records.NewIterator(storage.KeyRange{})
	if errors.Is(err, storage.ErrDamaged) {
		return
	}
	m.requireCondition(err == nil, "NewIterator failed")
	for key, value, ok := iterator.Next(); ok; key, value, ok = iterator.Next() {
		stored, err := m.records.Get(key)
		m.requireCondition(err == nil && bytes.Equal(stored, value), "Get and the iterator disagree")
		actual[string(key)] = stored
	}
	m.requireCondition(iterator.Close() == nil, "iteration failed")
	maps.Copy(actual, m.inFlight)
	maps.Copy(actual, m.dirty)
	isDeleted := func(_ string, value []byte) bool { return value == nil }
	maps.DeleteFunc(expected, isDeleted)
	maps.DeleteFunc(actual, isDeleted)
	m.requireCondition(maps.EqualFunc(expected, actual, bytes.Equal), "records differ from the history")
}

func (m *testMachine) Apply(term uint64, data []byte) error {
	m.requireCondition(m.records != damagedRecords{}, "Apply without a checkpoint")
	if m.leaderTerm != 0 {
		m.requireCondition(term == m.leaderTerm, "Apply of another term precedes StepDown")
		m.requireCondition(len(m.pendingProposals) > 0 && bytes.Equal(m.pendingProposals[0], data), "Apply is not the next proposal")
		m.pendingProposals = m.pendingProposals[1:]
	}
	if m.appliedCount == len(m.history.proposals) {
		m.history.proposals = append(m.history.proposals, data)
	}
	m.requireCondition(bytes.Equal(m.history.proposals[m.appliedCount], data), "replicas diverge")
	m.appliedCount++
	key, value := getProposalWrite(data)
	m.dirty[key] = value
	return m.applyError
}

func (m *testMachine) BecomeLeader(term uint64) {
	m.requireCondition(m.records != damagedRecords{}, "BecomeLeader without a checkpoint")
	m.requireCondition(m.leaderTerm == 0, "BecomeLeader during a leadership")
	m.requireCondition(m.history.leaders[term] == nil, "a term has two leaders")
	m.history.leaders[term], m.leaderTerm = m, term
	m.verifyRecords()
}

func (m *testMachine) StepDown() {
	m.requireCondition(m.leaderTerm != 0, "StepDown without a leadership")
	m.leaderTerm, m.pendingProposals, m.isPreparing = 0, nil, false
}

func (m *testMachine) PrepareHandover() bool {
	m.requireCondition(m.leaderTerm != 0, "PrepareHandover without a leadership")
	m.isPreparing = true
	return !m.isHandoverBlocked && len(m.pendingProposals) == 0
}

func (m *testMachine) CancelHandover() {
	m.requireCondition(m.leaderTerm != 0 && m.isPreparing, "CancelHandover without PrepareHandover")
	m.isPreparing = false
	m.cancelCount++
}

func (m *testMachine) BeginCheckpoint() ([][]byte, iter.Seq[storage.Write]) {
	m.requireCondition(m.inFlight == nil, "two checkpoints are in progress")
	m.inFlight, m.dirty = m.dirty, map[string][]byte{}
	var changes []storage.Write
	for _, key := range slices.Sorted(maps.Keys(m.inFlight)) {
		changes = append(changes, storage.Write{Key: []byte(key), Value: m.inFlight[key]})
	}
	state := encodeTestState(m.appliedCount)
	return [][]byte{state[:4], nil, state[4:]}, slices.Values(changes)
}

func (m *testMachine) EndCheckpoint() {
	m.requireCondition(m.inFlight != nil, "EndCheckpoint without a checkpoint")
	m.inFlight = nil
	m.verifyRecords()
}
