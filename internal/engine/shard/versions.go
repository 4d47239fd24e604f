package shard

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// maxVersionBytes bounds the versions of one shard. Above it, old snapshots are refused sooner.
const maxVersionBytes = 128 << 20

// versionOverheadBytes is the size of a version.
const versionOverheadBytes = 40

// A record whose last version is among the last maxRunDistance of the log reserves a run of consecutive
// versions, twice as long as its previous run, up to maxRunLength.
const maxRunDistance, maxRunLength = 4096, 64

// version undoes one committed change of a record.
type version struct {
	committedAt clock.Timestamp
	// installedAt is at least committedAt and, unlike it, ascends along a record's versions.
	installedAt clock.Timestamp
	previous    uint64
	// replaced is nil for a delta.
	replaced *protocol.Value
	delta    int64
}

// absentValue is shared by the versions that undo the creation of a record.
var absentValue protocol.Value

func (v *version) getBytes() int {
	if v.replaced == nil {
		return versionOverheadBytes
	}
	return versionOverheadBytes + len(v.replaced.Bytes)
}

// versionLog has the recent versions of all records, numbered from 1 in the order of their allocation.
// Each record links its own, newest first. Those of a hot record are in runs, so that a read does not miss
// the cache for each. Deltas commute, so they may be installed out of timestamp order; every other change
// is ordered by its exclusive lock.
type versionLog struct {
	versions container.Queue[version]
	// droppedCount is the number of the last version dropped, and oldest the lowest readable timestamp.
	droppedCount uint64
	oldest       clock.Timestamp
	byteCount    int
}

func (l *versionLog) isRetained(number uint64) bool { return number > l.droppedCount }

func (l *versionLog) getVersion(number uint64) *version {
	return l.versions.Get(int(number - l.droppedCount - 1))
}

func (l *versionLog) prefetchVersion(number uint64) {
	if l.isRetained(number) {
		prefetch.Value(l.getVersion(number))
	}
}

func (l *versionLog) addVersion(record *lock.Record, previous protocol.Value, isDelta bool, committedAt, now clock.Timestamp) {
	v := version{committedAt: committedAt, installedAt: now, previous: record.LastVersion}
	switch {
	case isDelta:
		v.delta = record.Value.Counter - previous.Counter
	case previous.Kind == protocol.ValueAbsent:
		v.replaced = &absentValue
	default:
		v.replaced = new(previous)
	}
	l.allocateVersion(record)
	*l.getVersion(record.LastVersion) = v
	l.byteCount += v.getBytes() - versionOverheadBytes
}

// allocateVersion advances record.LastVersion to a blank version.
func (l *versionLog) allocateVersion(record *lock.Record) {
	lastNumber := l.droppedCount + uint64(l.versions.GetLength())
	switch {
	case !l.isRetained(record.LastVersion) || lastNumber-record.LastVersion > maxRunDistance:
		record.VersionRunLength = 1
	case record.SpareVersionCount == 0:
		record.VersionRunLength = min(2*record.VersionRunLength, maxRunLength)
	default:
		record.LastVersion++
		record.SpareVersionCount--
		return
	}
	for range record.VersionRunLength {
		l.versions.Push(version{})
	}
	l.byteCount += int(record.VersionRunLength) * versionOverheadBytes
	record.LastVersion, record.SpareVersionCount = lastNumber+1, record.VersionRunLength-1
}

// hasVersionAbove reports whether record may have changed after timestamp, which is at least l.oldest.
func (l *versionLog) hasVersionAbove(record *lock.Record, timestamp clock.Timestamp) bool {
	return l.isRetained(record.LastVersion) && l.getVersion(record.LastVersion).installedAt > timestamp
}

// readVersion returns the value of record at timestamp, which is at least l.oldest.
func (l *versionLog) readVersion(record *lock.Record, timestamp clock.Timestamp) protocol.Value {
	value := record.Value
	for number := record.LastVersion; l.isRetained(number); {
		v := l.getVersion(number)
		switch {
		case v.installedAt <= timestamp:
			return value
		case v.committedAt <= timestamp:
		case v.replaced != nil:
			value = *v.replaced
		default:
			value.Counter -= v.delta
		}
		number = v.previous
	}
	return value
}

// trimVersions drops the versions that were installed before horizon.
func (l *versionLog) trimVersions(horizon clock.Timestamp) {
	for l.versions.GetLength() > 0 && (l.versions.Get(0).installedAt < horizon || l.byteCount > maxVersionBytes) {
		v := l.versions.Pop()
		l.droppedCount++
		l.oldest, l.byteCount = max(l.oldest, v.installedAt), l.byteCount-v.getBytes()
	}
}
