package continuous

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// MaxPointAge is how far a restored point may precede the requested time. It allows for a failover.
	MaxPointAge = 10 * time.Second
	// A restore reads the first readAheadBytes of readAheadCount files at once, which hides the latency of small ones.
	readAheadCount, readAheadBytes = 32, 256 << 10
)

var errNoCompletePoint = newArgumentError("the continuous backup has no complete point")

// Plan has the files that restore one point.
type Plan struct {
	*Point
	// SkippedCount is the number of later points that SelectLatest has passed over, because their bases are unfinished.
	SkippedCount uint64
	destination  *Destination
	// bases has the base of each shard. The shards of a split may share one.
	bases map[ident.GroupID]baseReference
}

// SelectLatest plans the restore of the last point whose bases were finished.
func (d *Destination) SelectLatest(ctx context.Context) (*Plan, error) {
	c, err := d.openCatalog(ctx)
	if err != nil {
		return nil, err
	}
	point, err := c.findLastIntactPoint(ctx, c.lastNumber)
	if err == nil && point != nil && point.Number != c.lastNumber {
		err = backup.NewDamaged("the last segment, %s, is damaged; the last intact one is selected by --at %s", getSegmentName(c.lastNumber), point.FormatSelector())
	}
	if err == nil && point != nil {
		point, err = c.findLatestPoint(ctx, point)
	}
	if err != nil {
		return nil, err
	} else if point == nil {
		return nil, errNoCompletePoint
	}
	plan, err := c.planRestore(point)
	plan.SkippedCount = c.lastNumber - point.Number
	return plan, err
}

// SelectTime plans the restore of the last point that has no transaction that began after at. It fails unless that
// point is known to be the state of that time, apart from the commits of the last MaxPointAge.
func (d *Destination) SelectTime(ctx context.Context, at time.Time) (*Plan, error) {
	c, err := d.openCatalog(ctx)
	if err != nil {
		return nil, err
	}
	point, err := c.findPointAt(ctx, at)
	if err != nil {
		return nil, err
	}
	return c.planRestore(point)
}

// findPointAt searches each range of points within which cluster time ascends. There are several only after the clocks
// of a majority have gone back, and it is then unknown which range has the true times.
func (c *catalog) findPointAt(ctx context.Context, at time.Time) (*Point, error) {
	// A point of gapMatches precedes a gap, as the last one before a step of the clocks does. Any other match is nearer.
	var matches, gapMatches []*Point
	var latest *Point
	var refusal error
	var precedesRange bool
	for limit := c.lastNumber; limit > 0; {
		last, err := c.findLastIntactPoint(ctx, limit)
		if err != nil {
			return nil, err
		} else if last == nil {
			break
		}
		before, after, err := c.findNeighbours(ctx, last.ClockStart, last.Number, func(p *Point) bool { return p.Header.CreatedAt.After(at) })
		if err != nil {
			return nil, err
		} else if before == nil && after == nil {
			break // Retention has removed the range meanwhile.
		} else if before != nil && at.Equal(before.Header.CreatedAt) {
			return before, nil
		}
		if err := checkNeighbours(at, before, after); err == nil && after.followsWithoutGap(before) {
			matches = append(matches, before)
		} else if err == nil {
			gapMatches = append(gapMatches, before)
		} else if refusal == nil || precedesRange {
			// A time that precedes this range is explained by an earlier one, if that exists.
			refusal, precedesRange = err, before == nil
		}
		latest, limit = cmp.Or(latest, last), min(max(last.ClockStart, 1), last.Number)-1
	}
	if len(matches) == 0 {
		matches = gapMatches
	}
	switch {
	case len(matches) == 0:
		return nil, cmp.Or(refusal, newArgumentError("the continuous backup has no intact point"))
	case len(matches) > 1 || at.After(latest.Header.CreatedAt):
		return nil, newArgumentError("time %s is ambiguous, because the clocks of most sites have gone back; the points that may be of that time, "+
			"the last first, are selected by --at %s", at.Format(TimeFormat), strings.Join(container.ConvertSlice(matches, (*Point).FormatSelector), " and --at "))
	}
	return matches[0], nil
}

// checkNeighbours takes at least one point.
func checkNeighbours(at time.Time, before, after *Point) error {
	switch {
	case before == nil:
		return newArgumentError("time %s precedes the first intact point, which --at %s selects", at.Format(TimeFormat), after.FormatSelector())
	case after == nil:
		return newArgumentError("time %s follows the last intact point, which --at %s selects", at.Format(TimeFormat), before.FormatSelector())
	}
	if cause := describeGap(at, before, after); cause != "" {
		return newArgumentError("time %s is in a gap, in which %s; the nearest points are selected by --at %s and --at %s",
			at.Format(TimeFormat), cause, before.FormatSelector(), after.FormatSelector())
	}
	return nil
}

// describeGap returns "" if before is the state of the time at, which lies between the two points.
func describeGap(at time.Time, before, after *Point) string {
	switch {
	case after.PreviousID != before.Header.ID:
		return fmt.Sprintf("the segment that precedes %s is missing or damaged", getSegmentName(after.Number))
	case after.Generation != before.Generation:
		return "a forced recovery has interrupted the backup"
	case after.JobID != before.JobID:
		return "the backup was stopped"
	case at.Sub(before.Time) > MaxPointAge:
		return "the backup stored no point"
	}
	return ""
}

func (c *catalog) planRestore(point *Point) (*Plan, error) {
	plan := &Plan{Point: point, destination: c.Destination, bases: c.bases.findBases(point)}
	for _, state := range point.Shards {
		if plan.bases[state.Shard].number == 0 {
			newError := backup.NewDamaged
			if state.Base.Number < state.Start {
				newError = newArgumentError
			}
			return plan, newError("the point of %s is incomplete: shard %d of site %s needs a base with a number from %d to %d, "+
				"which was not finished, has expired or is missing", point.FormatSelector(), state.Shard, state.Site, state.Start, point.Number)
		}
	}
	return plan, nil
}

// WriteBackup writes the state of the point as a full backup. After an error, output has no trailer.
func (p *Plan) WriteBackup(ctx context.Context, output io.Writer) error {
	return backup.WriteRecords(output, p.Header, func(writePage func(string, []protocol.Record) error) error { return p.VisitRecords(ctx, writePage) })
}

// VisitRecords passes each record of the point to visit once, with the site of its shard. Only a nil error shows that
// the records are complete.
func (p *Plan) VisitRecords(ctx context.Context, visit func(site string, records []protocol.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &merger{plan: p, visit: visit, isReplaced: map[keyDigest]struct{}{}, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
	points, err := m.mergeSegments(ctx)
	for _, state := range p.Shards {
		if base := p.bases[state.Shard]; err == nil && base.shard == state.Shard {
			err = m.mergeBase(ctx, points[base.number], state.Shard)
		}
	}
	return err
}

// keyDigest identifies a key of a shard within one merger.
type keyDigest [2]uint64

// merger passes on the newest value of each record. It reads the files from the last to the first.
type merger struct {
	plan       *Plan
	visit      func(site string, records []protocol.Record) error
	seeds      [2]maphash.Seed
	isReplaced map[keyDigest]struct{}
}

// mergeSegments returns the points of the plan's bases by number.
func (m *merger) mergeSegments(ctx context.Context) (map[uint64]*Point, error) {
	points := map[uint64]*Point{}
	for _, base := range m.plan.bases {
		points[base.number] = nil
	}
	firstNumber, expectedID := slices.Min(slices.Collect(maps.Keys(points))), m.plan.Header.ID
	var opened []<-chan openedFile
	defer func() {
		for _, result := range opened {
			go func() { _ = (<-result).closeFile() }()
		}
	}()
	for number := m.plan.Number; number >= firstNumber; number-- {
		for len(opened) < readAheadCount && number-firstNumber >= uint64(len(opened)) {
			opened = append(opened, m.plan.destination.startOpen(ctx, getSegmentName(number-uint64(len(opened)))))
		}
		file := <-opened[0]
		opened = opened[1:]
		var point *Point
		err := file.readPages(func(header backup.Header) (err error) {
			if point, err = decodePoint(header, number); err == nil && header.ID != expectedID {
				err = backup.NewDamaged("the segment has ID %s, and the chain needs %s", header.ID, expectedID)
			}
			return err
		}, func(shard ident.GroupID, records *wire.Reader) error {
			base, isNeeded := m.plan.bases[shard]
			if !isNeeded || base.number >= number {
				return nil
			}
			return m.mergePage(base.shard, records, true)
		})
		if err != nil {
			return nil, err
		}
		if _, isNeeded := points[number]; isNeeded {
			points[number] = point
		}
		expectedID = point.PreviousID
	}
	return points, nil
}

func (m *merger) mergeBase(ctx context.Context, point *Point, shard ident.GroupID) error {
	file := <-m.plan.destination.startOpen(ctx, getBaseName(point.Number, shard))
	return file.readPages(func(header backup.Header) error {
		if expected := point.getHeader(baseDescription{shard}); header.ID != expected.ID || header.Part != expected.Part {
			return backup.NewDamaged("the file is not the base of shard %d at point %d", shard, point.Number)
		}
		return nil
	}, func(_ ident.GroupID, records *wire.Reader) error { return m.mergePage(shard, records, false) })
}

func (m *merger) mergePage(shard ident.GroupID, r *wire.Reader, isSegment bool) error {
	type shardKey struct {
		shard ident.GroupID
		key   protocol.Key
	}
	var records []protocol.Record
	for r.HasMore() {
		record := protocol.Record{Key: protocol.GetKey(r), Value: protocol.GetValue(r)}
		key := shardKey{shard, record.Key}
		digest := keyDigest{maphash.Comparable(m.seeds[0], key), maphash.Comparable(m.seeds[1], key)}
		if _, isReplaced := m.isReplaced[digest]; isReplaced {
			continue
		}
		if isSegment {
			m.isReplaced[digest] = struct{}{}
		}
		if record.Value.Kind != protocol.ValueAbsent {
			records = append(records, record)
		}
	}
	if r.Err != nil {
		return backup.NewDamaged("a page of shard %d is malformed", shard)
	} else if len(records) == 0 {
		return nil
	}
	return m.visit(m.plan.findShard(shard).Site, records)
}

// openedFile has a nil closer if the file could not be opened.
type openedFile struct {
	name      string
	plaintext io.Reader
	closer    io.Closer
	err       error
}

func (d *Destination) startOpen(ctx context.Context, name string) <-chan openedFile {
	result := make(chan openedFile, 1)
	go func() {
		file, err := d.Tree.OpenFile(ctx, name)
		if err != nil {
			result <- openedFile{name: name, err: err}
			return
		}
		buffered := bufio.NewReaderSize(file, readAheadBytes)
		opened := openedFile{name: name, closer: file}
		if _, opened.err = buffered.Peek(readAheadBytes); opened.err == nil || opened.err == io.EOF {
			opened.plaintext, opened.err = d.decryptFile(buffered)
		}
		result <- opened
	}()
	return result
}

func (d *Destination) decryptFile(file io.Reader) (io.Reader, error) {
	if d.NewDecryptor == nil {
		return file, nil
	}
	return backup.Decrypt(file, d.NewDecryptor)
}

func (f openedFile) closeFile() error {
	if f.closer == nil {
		return nil
	}
	return f.closer.Close()
}

// readPages closes the file.
func (f openedFile) readPages(checkHeader func(backup.Header) error, visit func(shard ident.GroupID, records *wire.Reader) error) error {
	err := f.err
	if err == nil {
		err = backup.ReadPart(f.plaintext, checkHeader, func(page []byte) error {
			r := &wire.Reader{Data: page}
			return visit(protocol.GetGroup(r), r)
		})
	}
	return errors.Join(wrapFileError(f.name, err), f.closeFile())
}
