package lock

import "iter"

// holderList is a circular doubly linked list. Unlike a container.List, it may move in memory.
type holderList struct{ first *holder }

func (l *holderList) pushBack(h *holder) {
	if l.first == nil {
		l.first, h.previous, h.next = h, h, h
		return
	}
	h.previous, h.next = l.first.previous, l.first
	h.previous.next, h.next.previous = h, h
}

func (l *holderList) removeHolder(h *holder) {
	if h.next == h {
		l.first = nil
	} else if h.previous.next, h.next.previous = h.next, h.previous; l.first == h {
		l.first = h.next
	}
}

func (l holderList) yieldHolders(yield func(*holder) bool) (shouldContinue bool) {
	for h := l.first; h != nil; h = h.next {
		if !yield(h) {
			return false
		}
		if h.next == l.first {
			break
		}
	}
	return true
}

// listKind identifies the list of recordLocks that has a holder.
type listKind uint8

const (
	listNone listKind = iota
	listOthers
	listWriterGroup
)

// linkHolder puts h in the list that its state requires. A holder that stays in its list keeps its position.
func (table *Table) linkHolder(h *holder) {
	kind := listOthers
	if h.transaction.isPrepared && h.summary.writers+h.summary.adders > 0 {
		kind = listWriterGroup
	}
	if kind == h.listKind {
		return
	}
	h.unlinkHolder()
	if h.listKind = kind; kind == listOthers {
		h.locks.others.pushBack(h)
	} else {
		h.locks.writerGroups.addHolder(h, &table.groupPool)
	}
}

func (h *holder) unlinkHolder() {
	switch h.listKind {
	case listOthers:
		h.locks.others.removeHolder(h)
	case listWriterGroup:
		h.locks.writerGroups.removeHolder(h)
	}
}

// iterateHolders yields the prepared writers and then the other holders.
func (l *recordLocks) iterateHolders() iter.Seq[*holder] {
	return func(yield func(*holder) bool) {
		for _, group := range l.writerGroups.slots {
			if !group.yieldHolders(yield) {
				return
			}
		}
		l.others.yieldHolders(yield)
	}
}
