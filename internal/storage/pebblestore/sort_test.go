package pebblestore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/storage"
)

func TestSortWritesMatchesComparisonSort(t *testing.T) {
	random, sorter := rand.New(rand.NewPCG(1, 2)), writeSorter{pace: func() {}}
	for _, count := range []int{0, 1, maxComparisonSortLength + 1, 20_000, 1000} {
		// Few byte values, with zero, give long common prefixes and keys that differ only in length.
		for _, alphabet := range [][]byte{{0}, {0, 255}, {0, 1, digitBytes, 'a', 255}} {
			var writes []storage.Write
			var expected, actual [][]byte
			for range count {
				key := make([]byte, random.IntN(4*digitBytes))
				for index := random.IntN(3 * digitBytes); index < len(key); index++ {
					key[index] = alphabet[random.IntN(len(alphabet))]
				}
				writes, expected = append(writes, storage.Write{Key: key}), append(expected, key)
			}
			for _, entry := range sorter.sortWrites(writes) {
				actual = append(actual, writes[entry.index].Key)
			}
			if slices.SortFunc(expected, bytes.Compare); !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Errorf("%d keys over the alphabet %v are not in ascending order", count, alphabet)
			}
		}
	}
}
