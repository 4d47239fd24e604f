package shard

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// versionBytes is the size of a version, and replacedOverheadBytes that of a replacedBytes.
const versionBytes, replacedOverheadBytes = 32, 32

const versionsPerChunk = 1024

// A record whose last version is among the last maxRunDistance of the log reserves a run of consecutive
// versions, twice as long as its previous run, up to maxRunLength.
const maxRunDistance, maxRunLength = 4096, 64

// version undoes one committed change of a record. It has no pointer, so the collector does not scan the log.
type version struct {
	committedAt clock.Timestamp
	// installedAt is at least committedAt and, unlike it, ascends along a record's versions.
	installedAt clock.Timestamp
	// operand is the delta if isDelta. Otherwise it is the replaced counter, or the number of the replacedBytes.
	operand int64
	// previousDistance is the difference from the number of the record's previous version, or 0.
	previousDistance uint32
	isDelta          bool
	replacedKind     protocol.ValueKind
	// coordinatorIndex is the ID of the commit's coordinator minus 1.
	coordinatorIndex uint16
}

type replacedBytes struct {
	installedAt clock.Timestamp
	bytes       []byte
}

// versionLog has the recent versions of all records, numbered from 1 in the order of their allocation.
// Each record links its own, newest first. Those of a hot record are in runs, so that a read does not miss
// the cache for each. Deltas commute, so they may be installed out of timestamp order; every other change
// is ordered by its exclusive lock.
type versionLog struct {
	// chunks has the versions from droppedCount+1 to lastNumber. Unlike one ring, they grow without a pause.
	chunks     container.Queue[[]version]
	spareChunk []version
	lastNumber uint64
	// droppedCount is the number of the last version dropped, and oldest the lowest readable timestamp.
	droppedCount uint64
	oldest       clock.Timestamp
	byteCount    int
	// replaced is in the order of installation, and its first element has the number firstReplaced.
	replaced      container.Queue[replacedBytes]
	firstReplaced int64
}

func (l *versionLog) isRetained(number uint64) bool { return number > l.droppedCount }

func (l *versionLog) getVersion(number uint64) *version {
	return &l.getChunk(number)[(number-1)%versionsPerChunk]
}

func (l *versionLog) getChunk(number uint64) []version {
	return *l.chunks.Get(int((number-1)/versionsPerChunk - l.droppedCount/versionsPerChunk))
}

func (l *versionLog) appendBlank() {
	if l.lastNumber%versionsPerChunk == 0 {
		if l.spareChunk == nil {
			l.spareChunk = make([]version, versionsPerChunk)
		}
		l.chunks.Push(l.spareChunk)
		l.spareChunk = nil
	}
	l.lastNumber++
	*l.getVersion(l.lastNumber) = version{}
	l.byteCount += versionBytes
}

// prefetchSpace prefetches the next count versions.
func (l *versionLog) prefetchSpace(count int) {
	if l.lastNumber%versionsPerChunk != 0 {
		space := l.getChunk(l.lastNumber)[l.lastNumber%versionsPerChunk:]
		prefetch.Slice(space[:min(count, len(space))])
	}
}

func (l *versionLog) prefetchVersion(number uint64) {
	if l.isRetained(number) {
		prefetch.Value(l.getVersion(number))
	}
}

func (l *versionLog) addVersion(record *lock.Record, previous protocol.Value, isDelta bool, coordinator ident.GroupID, committedAt, now clock.Timestamp) {
	v := version{committedAt: committedAt, installedAt: now, operand: previous.Counter, isDelta: isDelta, replacedKind: previous.Kind,
		coordinatorIndex: uint16(coordinator - 1)}
	if isDelta {
		v.operand = record.Value.Counter - previous.Counter
	} else if previous.Kind == protocol.ValueBytes {
		v.operand = l.firstReplaced + int64(l.replaced.GetLength())
		l.replaced.Push(replacedBytes{installedAt: now, bytes: previous.Bytes})
		l.byteCount += replacedOverheadBytes + len(previous.Bytes)
	}
	previousNumber := record.LastVersion
	if l.allocateVersion(record); l.isRetained(previousNumber) {
		v.previousDistance = uint32(record.LastVersion - previousNumber)
	}
	*l.getVersion(record.LastVersion) = v
}

// allocateVersion advances record.LastVersion to a blank version.
func (l *versionLog) allocateVersion(record *lock.Record) {
	switch {
	case !l.isRetained(record.LastVersion) || l.lastNumber-record.LastVersion > maxRunDistance:
		record.VersionRunLength = 1
	case record.SpareVersionCount == 0:
		record.VersionRunLength = min(2*record.VersionRunLength, maxRunLength)
	default:
		record.LastVersion++
		record.SpareVersionCount--
		return
	}
	record.LastVersion, record.SpareVersionCount = l.lastNumber+1, record.VersionRunLength-1
	for range record.VersionRunLength {
		l.appendBlank()
	}
}

// hasVersionAbove reports whether record may have changed after timestamp, which is at least l.oldest.
func (l *versionLog) hasVersionAbove(record *lock.Record, timestamp clock.Timestamp) bool {
	return l.isRetained(record.LastVersion) && l.getVersion(record.LastVersion).installedAt > timestamp
}

// readVersion returns the value of record at timestamp, which is at least l.oldest.
// It adds to writers, unless that is nil, the coordinator of each version that committed above timestamp.
func (l *versionLog) readVersion(record *lock.Record, timestamp clock.Timestamp, writers *ident.GroupSet) protocol.Value {
	record.CheckLoaded()
	invariant.Check(timestamp >= l.oldest, "a read's timestamp is within the retained versions")
	value := record.Value
	for number := record.LastVersion; l.isRetained(number); {
		v := l.getVersion(number)
		// All bits are set if the read undoes v. That is unpredictable, so a delta needs no branch on it.
		undoMask := int64(timestamp-v.committedAt) >> 63
		switch {
		case v.installedAt <= timestamp:
			return value
		case v.isDelta:
			value.Counter -= v.operand & undoMask
		case undoMask == 0:
		case v.replacedKind == protocol.ValueBytes:
			value = protocol.Value{Kind: protocol.ValueBytes, Bytes: l.replaced.Get(int(v.operand - l.firstReplaced)).bytes}
		default:
			value = protocol.Value{Kind: v.replacedKind, Counter: v.operand}
		}
		if writers != nil {
			coordinator := int(v.coordinatorIndex) + 1
			writers.AddWord(coordinator/64, 1<<(coordinator%64)&uint64(undoMask))
		}
		// Within a run the branch is predicted, so the next load does not wait for this one.
		switch v.previousDistance {
		case 0:
			return value
		case 1:
			number--
		default:
			number -= uint64(v.previousDistance)
		}
	}
	return value
}

// trimVersions drops the versions that were installed before horizon, and the oldest above maxBytes.
func (l *versionLog) trimVersions(horizon clock.Timestamp, maxBytes int) {
	for l.droppedCount < l.lastNumber && (l.getVersion(l.droppedCount+1).installedAt < horizon || l.byteCount > maxBytes) {
		l.oldest, l.byteCount = max(l.oldest, l.getVersion(l.droppedCount+1).installedAt), l.byteCount-versionBytes
		if l.droppedCount++; l.droppedCount%versionsPerChunk == 0 {
			l.spareChunk = l.chunks.Pop()
		}
		// No read undoes a version that was installed at or below l.oldest.
		for l.replaced.GetLength() > 0 && l.replaced.Get(0).installedAt <= l.oldest {
			l.firstReplaced++
			l.byteCount -= replacedOverheadBytes + len(l.replaced.Pop().bytes)
		}
	}
}
