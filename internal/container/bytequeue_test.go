package container

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestByteQueueReturnsContiguousDataInOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var queue ByteQueue
	var expected, retained, expectedRetained [][]byte
	for range 5000 {
		if len(expected) == 0 || random.IntN(5) < 3 {
			data := make([]byte, 1+random.IntN(1<<random.IntN(17)))
			_, _ = source.Read(data) // It never returns an error.
			isContiguous := queue.Push(data)
			if last := len(expected) - 1; isContiguous && random.IntN(2) == 0 {
				expected[last] = append(expected[last], data...)
			} else {
				expected = append(expected, bytes.Clone(data))
			}
			clear(data)
			continue
		}
		actual := queue.Peek(len(expected[0]))
		if !bytes.Equal(actual, expected[0]) {
			t.Fatalf("%d peeked bytes differ from the pushed ones", len(actual))
		}
		if len(actual) > MaxRecycledBytes {
			retained, expectedRetained = append(retained, actual), append(expectedRetained, expected[0])
		}
		queue.Pop(len(actual))
		expected = expected[1:]
	}
	if len(retained) == 0 || !bytes.Equal(bytes.Join(retained, nil), bytes.Join(expectedRetained, nil)) {
		t.Errorf("one of %d values above MaxRecycledBytes was overwritten", len(retained))
	}
}

func TestByteQueueOfSteadySizeDoesNotAllocate(t *testing.T) {
	const valueCount = 10_000
	var queue ByteQueue
	data := make([]byte, 100)
	for range valueCount {
		queue.Push(data)
	}
	allocationCount := testing.AllocsPerRun(3, func() {
		for range valueCount {
			queue.Push(data)
			queue.Pop(len(data))
		}
	})
	if allocationCount != 0 {
		t.Errorf("allocation count is %v; expected 0", allocationCount)
	}
}
