package replication

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestCompressionRestoresEntriesWithinItsLimits(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	buildEntry := func(recordCount int, constant string, randomBytes int) []byte {
		entry, field := []byte{FormatVersion}, make([]byte, randomBytes)
		for range recordCount {
			_, _ = random.Read(field) // It never returns an error.
			entry = fmt.Appendf(entry, "%s%s", constant, field)
		}
		return entry
	}
	var compressor Compressor
	for name, test := range map[string]struct {
		entry        []byte
		isCompressed bool
	}{
		"typical":        {buildEntry(300, "voyage/singapore/", 16), true},
		"short":          {buildEntry(10, "voyage/singapore/", 16), false},
		"long":           {buildEntry(20_000, "voyage/singapore/", 16), false},
		"incompressible": {buildEntry(300, "", 16), false},
		"above ratio":    {buildEntry(300, "voyage/singapore/", 0), true},
	} {
		stored := compressor.CompressEntry(test.entry)
		if len(stored) < len(test.entry)/maxCompressionRatio {
			t.Errorf("%s: %d bytes were stored as %d, above the ratio %d", name, len(test.entry), len(stored), maxCompressionRatio)
		}
		restored, _, err := decompressEntry(stored)
		if err != nil || !bytes.Equal(restored, test.entry) || (len(stored) < len(test.entry)) != test.isCompressed {
			t.Errorf("%s: %d bytes were stored as %d and restored as %d with error %v, expected isCompressed=%t",
				name, len(test.entry), len(stored), len(restored), err, test.isCompressed)
		}
	}
}

func TestMalformedCompressedEntryIsError(t *testing.T) {
	for _, block := range [][]byte{{}, {0, 0}, {0xff, 0xff, 0xff, 0x7f}, {10, 0}} {
		if _, _, err := decompressEntry(append([]byte{compressedVersion}, block...)); err == nil {
			t.Errorf("the block %v was accepted", block)
		}
	}
}
