package activity

// pooledFanOut is the number of calls that a one-shot root can make without an allocation.
const pooledFanOut = 40

// rootMemory has the lists of a one-shot root. User code may keep the root itself, so only these are recycled.
type rootMemory struct {
	waits        waits
	children     [pooledFanOut]*Child
	participants [pooledFanOut]participant
	events       []byte
	// hasParticipants reports that participants is not zero.
	hasParticipants bool
}

func (t *root) acquireMemory() {
	m := t.runtime.rootMemoryPool.Get()
	t.memory, m.hasParticipants = m, !t.isSnapshot()
	t.top.waits, t.top.children = m.waits.initializeSlices(), m.children[:0]
	t.top.events = m.events[:0]
	if m.hasParticipants {
		t.participants = m.participants[:0]
	}
}

// freeMemory follows the end of the transaction.
func (t *root) freeMemory() {
	if cap(t.top.events) <= maxSmallEventBytes {
		t.memory.events = t.top.events
	}
	t.top.events = nil
	t.runtime.freedRootMemory = append(t.runtime.freedRootMemory, t.memory)
	t.memory, t.top.waits, t.top.children, t.participants = nil, nil, nil, nil
}

func (m *rootMemory) clearLists() {
	m.waits = waits{}
	clear(m.children[:])
	if m.hasParticipants {
		clear(m.participants[:])
	}
}
