package continuous

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// TimeFormat is RFC 3339 with the precision of a point's times.
const TimeFormat = "2006-01-02T15:04:05.000Z07:00"

// Point describes one snapshot. It is the header of a segment.
type Point struct {
	// Header has the point's random ID, its timestamp and its cluster. The point has no transaction that began after
	// Header.CreatedAt, which ascends with Number from ClockStart on.
	Header backup.Header `json:"-"`
	// Number counts the points of a destination from 1.
	Number     uint64 `json:"number"`
	PreviousID string `json:"previousId,omitempty"`
	// Time is the cluster time before which the point has every acknowledged commit.
	Time       time.Time     `json:"time"`
	JobID      string        `json:"jobId"`
	Generation generation.ID `json:"generation"`
	Round      Round         `json:"round"`
	Shards     []ShardState  `json:"shards"`
	// Retention is that of the job, which a later job inherits.
	Retention time.Duration `json:"retentionNs,omitempty"`
	// ClockStart is the Number of the last point at which cluster time has gone back, or 0.
	ClockStart uint64 `json:"clockStart,omitempty"`
	// PeriodStart is the Number of the last point that has followed a gap or lacked a shard of its predecessor.
	PeriodStart uint64 `json:"periodStart,omitempty"`
	// Elapsed sums the time for which collectors have run until Header.CreatedAt, on their monotonic clocks.
	Elapsed time.Duration `json:"elapsedNs,omitempty"`
	// isEncrypted describes the file from which the point was read.
	isEncrypted bool
}

// Round is the period since the collector last asked every shard for a base.
type Round struct {
	// Number and Time are those of its first point.
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	// ChangeBytes sums the pages of its segments.
	ChangeBytes int64 `json:"changeBytes"`
}

// ShardState describes one shard at a point.
type ShardState struct {
	Shard ident.GroupID `json:"shard"`
	Site  string        `json:"site"`
	Epoch uint64        `json:"epoch,omitempty"`
	// Start is the number of the last point whose segment lacks the shard's changes, or follows its split. No earlier base
	// is of use, except through Origin.
	Start uint64 `json:"start"`
	// Base is the last base that was known to be stored. It may precede Start.
	Base storedBase `json:"base,omitzero"`
	// Origin is zero unless a shard of a split has yet to store a base. OriginEnd is the last point at which it became zero.
	Origin    Origin `json:"origin,omitzero"`
	OriginEnd uint64 `json:"originEnd,omitempty"`
}

// storedBase is zero for no base.
type storedBase struct {
	Number    uint64 `json:"number"`
	ByteCount int64  `json:"byteCount"`
}

// baseDescription is the backup.Header.Part of a base. The rest of its header is that of its point.
type baseDescription struct {
	Shard ident.GroupID `json:"baseOfShard"`
}

// getHeader returns the header of a file of the point, which part describes.
func (p *Point) getHeader(part any) backup.Header {
	header := p.Header
	data, _ := json.Marshal(part) // Every field has an encoding.
	header.Part = string(data)
	return header
}

func decodePoint(header backup.Header, number uint64) (*Point, error) {
	p := &Point{Header: header, isEncrypted: header.IsEncrypted}
	p.Header.Part, p.Header.IsEncrypted, p.Header.Recipients = "", false, ""
	if err := json.Unmarshal([]byte(header.Part), p); err != nil || p.Number != number || len(p.Shards) == 0 {
		return nil, backup.NewDamaged("the file is not the segment of point %d", number)
	}
	return p, nil
}

func (p *Point) findShard(shard ident.GroupID) *ShardState {
	if index := slices.IndexFunc(p.Shards, func(state ShardState) bool { return state.Shard == shard }); index >= 0 {
		return &p.Shards[index]
	}
	return nil
}

// hasSameHistory reports whether no forced recovery and no stop of the job lies between p and other.
func (p *Point) hasSameHistory(other *Point) bool {
	return p.JobID == other.JobID && p.Generation == other.Generation
}

// followsWithoutGap reports whether every time from previous to p selects one of the two.
func (p *Point) followsWithoutGap(previous *Point) bool {
	return p.ClockStart == previous.ClockStart && describeGap(p.Header.CreatedAt, previous, p) == ""
}

// setTimes sets Header.CreatedAt to at least endedAt, and the fields that relate p to previous, which may be nil.
// duration is the monotonic time since previous, or since the collector's start if that is later.
func (p *Point) setTimes(previous *Point, endedAt time.Time, duration time.Duration) {
	p.Header.CreatedAt, p.PeriodStart = endedAt, p.Number
	if previous == nil {
		return
	}
	p.ClockStart, p.Elapsed = previous.ClockStart, previous.Elapsed+duration
	switch next := previous.Header.CreatedAt.Add(time.Millisecond); {
	case !endedAt.Before(next):
	case next.Sub(p.Time) <= MaxPointAge:
		p.Header.CreatedAt = next
	default:
		p.ClockStart = p.Number
	}
	if p.followsWithoutGap(previous) && !slices.ContainsFunc(previous.Shards, func(state ShardState) bool { return p.findShard(state.Shard) == nil }) {
		p.PeriodStart = previous.PeriodStart
	}
}

// FormatSelector returns the value of --at that selects p.
func (p *Point) FormatSelector() string { return p.Header.CreatedAt.Format(TimeFormat) }
