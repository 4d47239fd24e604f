package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// The fixture has 3 segments. The frames of segment 1 start at blocks 1, 3, 6 and 7; those of segment 3
// at blocks 1, 2 and 4.
const (
	fixtureRecordCount     = 11
	fixtureSegmentCount    = 3
	fixtureLastFrameOffset = 4 * blockSize
)

// createFixture returns a log as a power loss leaves it, and the same log after Close.
func createFixture(t testing.TB) (crashed, closed *vfs.MemFS) {
	t.Helper()
	closed = createFS(t)
	log := openLog(t, Options{FS: closed})
	syncRecords(t, log, fixtureRecordCount)
	crashed = closed.CrashClone(vfs.CrashCloneCfg{})
	storagetest.RequireNoError(t, log.Close())
	return crashed, closed
}

// damageSegment returns a copy of fs in which modify has changed one segment.
func damageSegment(t *testing.T, fs *vfs.MemFS, sequence uint64, modify func(data []byte) []byte) *vfs.MemFS {
	t.Helper()
	clone := fs.CrashClone(vfs.CrashCloneCfg{})
	path := getSegmentPath(fs, testDirectory, sequence)
	storagetest.WriteFile(t, clone, path, modify(storagetest.ReadFile(t, fs, path)))
	return clone
}

func flipBit(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[offset] ^= 1
		return data
	}
}

func truncateAt(size int) func([]byte) []byte {
	return func(data []byte) []byte { return data[:size] }
}

// clearFrom leaves a write unfinished, as a crash does in a file that has its length in advance.
func clearFrom(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		clear(data[offset:])
		return data
	}
}

// truncateVersion1At leaves a write unfinished in a segment that grows with each frame.
func truncateVersion1At(size int) func([]byte) []byte {
	return func(data []byte) []byte {
		byteOrder.PutUint32(data[8:], unreservedVersion)
		putHeaderChecksum(data[:segmentHeaderSize])
		return data[:size]
	}
}

// checkDamagedLog expects a log that omits only what it reports as lost, and reports that until it is truncated.
func checkDamagedLog(t *testing.T, fs vfs.FS, reasonFragments ...string) {
	t.Helper()
	for _, isTruncated := range []bool{false, true} {
		log := openLog(t, Options{FS: fs})
		damage, intactCount := log.GetDamage(), storage.Position(0)
		storagetest.RequireErrorContains(t, errors.New(damage.Reason), reasonFragments...)
		storagetest.RequireNoError(t, log.Replay(func(position storage.Position, record []byte) error {
			if position > damage.Position {
				intactCount++
			}
			if !bytes.Equal(record, makeRecord(position)) {
				return fmt.Errorf("record %d has other content", position)
			}
			return nil
		}))
		if damage.Position == 0 || damage.Position+intactCount != log.appended {
			t.Errorf("%d records follow the damage at position %d, expected all up to %d", intactCount, damage.Position, log.appended)
		}
		syncRecords(t, log, fixtureRecordCount)
		if isTruncated {
			log.Truncate(log.appended)
		}
		storagetest.RequireNoError(t, log.Close())
	}
	log := openLog(t, Options{FS: fs})
	if damage := log.GetDamage(); damage.Position != 0 {
		t.Errorf("damage = %v after the truncation, expected none", damage)
	}
	storagetest.RequireNoError(t, log.Close())
}

func TestDamageToSyncedDataNamesFileAndOffset(t *testing.T) {
	crashed, closed := createFixture(t)
	firstSegment := storagetest.ReadFile(t, closed, formatSegmentName(1))
	for name, test := range map[string]struct {
		fs             *vfs.MemFS
		sequence       uint64
		modify         func([]byte) []byte
		expectedOffset int64
		expectedReason string
	}{
		"magic":                  {crashed, 3, flipBit(0), 0, "header is missing"},
		"version":                {crashed, 3, flipBit(9), 0, "checksum"},
		"segment header":         {crashed, 1, flipBit(30), 0, "checksum"},
		"empty file":             {crashed, 3, truncateAt(0), 0, "header is missing"},
		"misnamed file":          {crashed, 2, func([]byte) []byte { return firstSegment }, 0, "sequence number is 1"},
		"frame salt":             {crashed, 3, flipBit(blockSize), blockSize, "later frame"},
		"frame size":             {crashed, 3, flipBit(blockSize + 26), blockSize, "later frame"},
		"payload":                {crashed, 3, flipBit(blockSize + 100), blockSize, "later frame"},
		"closed segment payload": {crashed, 1, flipBit(3*blockSize + 100), 3 * blockSize, "later frame"},
		"closed segment size":    {crashed, 1, truncateAt(4 * blockSize), 3 * blockSize, "next segment starts"},
		"last frame after Close": {closed, 3, flipBit(fixtureLastFrameOffset + 100), fixtureLastFrameOffset, "later frame"},
	} {
		t.Run(name, func(t *testing.T) {
			checkDamagedLog(t, damageSegment(t, test.fs, test.sequence, test.modify),
				formatSegmentName(test.sequence), fmt.Sprintf("at offset %d:", test.expectedOffset), test.expectedReason)
		})
	}
}

func TestTornTailIsDiscarded(t *testing.T) {
	crashed, _ := createFixture(t)
	for name, modify := range map[string]func([]byte) []byte{
		"header":                     flipBit(fixtureLastFrameOffset + 10),
		"middle block":               flipBit(fixtureLastFrameOffset + blockSize),
		"short header":               clearFrom(fixtureLastFrameOffset + 10),
		"short payload":              clearFrom(fixtureLastFrameOffset + blockSize + 1),
		"short header in version 1":  truncateVersion1At(fixtureLastFrameOffset + 10),
		"short payload in version 1": truncateVersion1At(fixtureLastFrameOffset + blockSize + 1),
	} {
		t.Run(name, func(t *testing.T) {
			log := openLog(t, Options{FS: damageSegment(t, crashed, fixtureSegmentCount, modify)})
			if first, last := verifyRecords(t, log); first != 1 || last != fixtureRecordCount-1 {
				t.Errorf("replayed records %d to %d, expected 1 to %d", first, last, fixtureRecordCount-1)
			}
			storagetest.RequireNoError(t, log.Close())
		})
	}
}

func TestTruncatedNewestSegmentIsDamage(t *testing.T) {
	crashed, _ := createFixture(t)
	const lastFrameEnd = fixtureLastFrameOffset + 3*blockSize
	for size := blockSize; size <= lastFrameEnd; size += blockSize / 2 {
		for _, size := range []int{size, size + 10} {
			fs := damageSegment(t, crashed, fixtureSegmentCount, truncateAt(size))
			checkDamagedLog(t, fs, formatSegmentName(fixtureSegmentCount), "valid records end")
		}
	}
}

func TestSegmentOfVersion1IsReplacedAtTheFirstWrite(t *testing.T) {
	crashed, _ := createFixture(t)
	fs := damageSegment(t, crashed, fixtureSegmentCount, truncateVersion1At(2*blockSize))
	log := openLog(t, Options{FS: fs})
	syncRecords(t, log, 1)
	storagetest.RequireNoError(t, log.Close())
	successor, err := readSegment(fs, testDirectory, fixtureSegmentCount+1)
	if err != nil || successor.header.lacksReserve || log.GetDamage().Position != 0 {
		t.Errorf("the successor is %+v with error %v and damage %v, expected an intact one of version %d", successor, err, log.GetDamage(), formatVersion)
	}
}

// The file in testdata is the newest segment of createFixture.
func TestSegmentOfVersion2StaysReadable(t *testing.T) {
	data, err := os.ReadFile("testdata/version-2.wal")
	storagetest.RequireNoError(t, err)
	decoded, err := decodeSegment("version-2.wal", data)
	storagetest.RequireNoError(t, err)
	if decoded.getNextPosition() != fixtureRecordCount+1 || decoded.isTruncated || !bytes.Equal(decoded.records[0], makeRecord(decoded.header.firstPosition)) {
		t.Errorf("the segment ends before position %d with isTruncated=%t, expected the records up to %d", decoded.getNextPosition(), decoded.isTruncated, fixtureRecordCount)
	}
}

func TestMissingSegmentIsNamed(t *testing.T) {
	crashed, _ := createFixture(t)
	for sequence := uint64(1); sequence <= fixtureSegmentCount; sequence++ {
		fs := crashed.CrashClone(vfs.CrashCloneCfg{})
		storagetest.RequireNoError(t, fs.Remove(formatSegmentName(sequence)))
		checkDamagedLog(t, fs, formatSegmentName(sequence), "does not exist")
	}
	checkDamagedLog(t, vfs.NewMem(), formatSegmentName(1), "does not exist")
}

// FuzzDecodeSegment wraps payload in a frame with valid checksums, so that mutations reach the record
// decoder, and appends tail unchanged.
func FuzzDecodeSegment(f *testing.F) {
	header := segmentHeader{sequence: 1, oldestSequence: 1, firstPosition: 1, salt: 7}
	second := newFrameBuffer()
	second.appendRecord([][]byte{[]byte("second")})
	f.Add([]byte("\x03one"), second.encodeFrame(frameHeader{salt: header.salt, firstPosition: 2})[:frameHeaderSize+7])
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"), []byte(segmentMagic))
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		data := make([]byte, blockSize)
		header.encodeFields(data)
		first := frameBuffer{data: make([]byte, frameHeaderSize, roundUpToBlock(frameHeaderSize+len(payload)))}
		first.data = append(first.data, payload...)
		data = append(data, first.encodeFrame(frameHeader{salt: header.salt, firstPosition: 1})...)

		for _, input := range [][]byte{append(data, tail...), tail} {
			decoded, err := decodeSegment("segment", input)
			if err != nil {
				if _, ok := errors.AsType[*CorruptionError](err); !ok {
					t.Fatalf("error = %v, expected a CorruptionError", err)
				}
				continue
			}
			// Whatever follows the valid frames must not affect the result.
			prefix, err := decodeSegment("segment", input[:min(int(decoded.endOffset), len(input))])
			if err != nil || prefix.endOffset != decoded.endOffset || len(prefix.records) != len(decoded.records) {
				t.Fatalf("the first %d bytes decode differently from the whole input (error: %v)", decoded.endOffset, err)
			}
		}
	})
}
