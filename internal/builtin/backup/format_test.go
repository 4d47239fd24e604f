package backup

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

var samplePages = [][]protocol.Record{
	{{Key: protocol.Key{Name: "counter"}, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: -7}}},
	{{Key: protocol.Key{Space: protocol.SpaceGlobal, Name: "empty"}, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte{}}},
		{Key: protocol.Key{Space: protocol.SpaceSystem, Name: "\x00\xff"}, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte("value")}}},
}

// encodePages returns a backup and the offset of each frame after the header.
func encodePages(t testing.TB, pages [][]protocol.Record) (stream []byte, offsets []int) {
	var output bytes.Buffer
	e, err := newEncoder(&output, Header{ID: "id", Timestamp: 9})
	for _, page := range pages {
		offsets = append(offsets, output.Len())
		err = errors.Join(err, e.writeRecords("site", page))
	}
	offsets = append(offsets, output.Len())
	if err = errors.Join(err, e.writeTrailer()); err != nil || e.summary.ByteCount != int64(output.Len()) {
		t.Fatalf("the encoder counted %d of %d bytes, with error %v", e.summary.ByteCount, output.Len(), err)
	}
	return output.Bytes(), offsets
}

func decodePages(input io.Reader) (summary Summary, pages [][]protocol.Record, err error) {
	summary, err = decodeChain([]io.Reader{input}, func(_ Summary, _ string, records []protocol.Record) error {
		pages = append(pages, records)
		return nil
	})
	return summary, pages, err
}

func TestStreamRoundTrips(t *testing.T) {
	stream, _ := encodePages(t, samplePages)
	summary, pages, err := decodePages(bytes.NewReader(stream))
	if expected := (Summary{Header{ID: "id", Timestamp: 9}, 3, int64(len(stream)), 0}); err != nil || summary != expected || !reflect.DeepEqual(pages, samplePages) {
		t.Errorf("decoded %+v and %v with error %v, expected %+v and %v", summary, pages, err, expected, samplePages)
	}
}

func TestEveryBitFlipAndTruncationIsDetected(t *testing.T) {
	stream, _ := encodePages(t, samplePages)
	for offset := range stream {
		if _, _, err := decodePages(bytes.NewReader(stream[:offset])); !errors.Is(err, ErrDamaged) {
			t.Fatalf("truncation at byte %d has error %v", offset, err)
		}
		for bit := range 8 {
			damaged := slices.Clone(stream)
			damaged[offset] ^= 1 << bit
			if _, _, err := decodePages(bytes.NewReader(damaged)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("flip of bit %d of byte %d has error %v", bit, offset, err)
			}
		}
	}
}

func TestErrorNamesTheDamage(t *testing.T) {
	stream, offsets := encodePages(t, samplePages)
	start, first, second, trailer := stream[:offsets[0]], stream[offsets[0]:offsets[1]], stream[offsets[1]:offsets[2]], stream[offsets[2]:]
	marker, _ := encodePages(t, [][]protocol.Record{{{Key: protocol.RestoreKey, Value: protocol.Value{Kind: protocol.ValueCounter}}}})
	for name, test := range map[string]struct {
		stream   []byte
		expected string
	}{
		"other file":       {[]byte("kind,site,id,quantity\n"), "not a backup"},
		"empty file":       {nil, "not a backup"},
		"newer version":    {slices.Concat([]byte(Magic), []byte{5, 0, 0, 0}), "format version 5"},
		"no trailer":       {slices.Concat(start, first, second), "incomplete"},
		"missing frame":    {slices.Concat(start, second, trailer), "checksum"},
		"reordered frames": {slices.Concat(start, second, first, trailer), "checksum"},
		"appended data":    {slices.Concat(stream, stream), "follows its trailer"},
		"metadata record":  {marker, "malformed"},
	} {
		if _, _, err := decodePages(bytes.NewReader(test.stream)); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected ErrDamaged with %q", name, err, test.expected)
		}
	}
	if _, _, err := decodePages(iotest.ErrReader(io.ErrClosedPipe)); err != io.ErrClosedPipe {
		t.Errorf("a read error became %v", err)
	}
}
