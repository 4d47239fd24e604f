package container

// RecentMap keeps the values of the latest keys. The zero value is empty.
type RecentMap[K comparable, V any] struct {
	values map[K]V
	order  Queue[K]
}

// Get returns the value of key, or the zero value.
func (m *RecentMap[K, V]) Get(key K) V { return m.values[key] }

// Put sets the value of key, and drops the earliest key if there are then more than maxLength.
func (m *RecentMap[K, V]) Put(key K, value V, maxLength int) {
	if m.values == nil {
		m.values = map[K]V{}
	}
	if _, exists := m.values[key]; !exists {
		m.order.Push(key)
	}
	m.values[key] = value
	if m.order.GetLength() > maxLength {
		delete(m.values, m.order.Pop())
	}
}
