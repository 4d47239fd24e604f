package hashindex

// slot is free if reference is 0.
type slot struct{ hash, reference uint32 }

// table uses linear probing. The length of slots is 0 or a power of 2.
type table struct {
	slots []slot
	count int
}

func (t *table) resizeSlots(length int) {
	old := t.slots
	t.slots, t.count = make([]slot, length), 0
	for _, s := range old {
		if s.reference != 0 {
			t.insertSlot(s)
		}
	}
}

func (t *table) insertSlot(s slot) {
	index, mask := int(s.hash), len(t.slots)-1
	for t.slots[index&mask].reference != 0 {
		index++
	}
	t.slots[index&mask] = s
	t.count++
}

func (t *table) deleteSlot(s slot) {
	mask := len(t.slots) - 1
	hole := int(s.hash) & mask
	for t.slots[hole].reference != s.reference {
		hole = (hole + 1) & mask
	}
	// A later slot moves into the hole if its probe sequence passes through it.
	for index := (hole + 1) & mask; t.slots[index].reference != 0; index = (index + 1) & mask {
		if (index-int(t.slots[index].hash))&mask >= (index-hole)&mask {
			t.slots[hole], hole = t.slots[index], index
		}
	}
	t.slots[hole] = slot{}
	t.count--
}
