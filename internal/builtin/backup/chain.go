package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A chain is a full backup and increments, each based on the one before. An increment has the records that its base
// lacks, and the fingerprints of those that only its base has. A changed record is one of each.

const fingerprintBytes = 16

// fingerprint identifies a record with its site and its value.
type fingerprint [fingerprintBytes]byte

func compareFingerprints(left, right fingerprint) int { return bytes.Compare(left[:], right[:]) }

// fingerprinter has the buffer of computeFingerprint.
type fingerprinter struct{ buffer wire.Writer }

// computeFingerprint is part of the file format. record is in a page of site.
func (f *fingerprinter) computeFingerprint(site string, record protocol.Record) fingerprint {
	f.buffer.Data = f.buffer.Data[:0]
	f.buffer.PutString(getOwner(site, record.Key))
	protocol.PutRecord(&f.buffer, record)
	sum := sha256.Sum256(f.buffer.Data)
	return fingerprint(sum[:])
}

// pageVisitor receives a page, with the part that has been read. It may keep records.
type pageVisitor func(done Summary, site string, records []protocol.Record) error

// decodeChain calls visit for the records at the timestamp of the last backup of chain. The summary has that backup's
// header with the ancestors that the chain shows, the number of those records, and the bytes of all backups.
// Only a nil error shows that the pages are complete.
func decodeChain[Input io.Reader](chain []Input, visit pageVisitor) (Summary, error) {
	return decodeChainWithHeaders(chain, func(Header) {}, visit)
}

func decodeChainWithHeaders[Input io.Reader](chain []Input, visitHeader func(Header), visit pageVisitor) (total Summary, _ error) {
	if len(chain) == 0 {
		return total, NewDamaged("the chain has no backup")
	}
	var f fingerprinter
	var later Header
	var headers []Header
	isRemoved := map[fingerprint]bool{}
	for _, input := range slices.Backward(chain) {
		d, err := newDecoder(input)
		switch {
		case err != nil:
			return Summary{}, err
		case later.ID == "":
			total.Header = d.summary.Header
		case later.BaseID != d.summary.ID:
			return Summary{}, NewDamaged("backup %s is not based on backup %s, which precedes it in the chain", later.ID, d.summary.ID)
		}
		visitHeader(d.summary.Header)
		headers = append(headers, d.summary.Header)
		removals, err := d.readPages(func(site string, records []protocol.Record) error {
			if len(isRemoved) > 0 {
				records = slices.DeleteFunc(records, func(record protocol.Record) bool { return isRemoved[f.computeFingerprint(site, record)] })
			}
			total.RecordCount += int64(len(records))
			return visit(total, site, records)
		})
		if err != nil {
			return Summary{}, err
		}
		for removal := range slices.Chunk(removals, fingerprintBytes) {
			isRemoved[fingerprint(removal)] = true
		}
		later, total.ByteCount = d.summary.Header, total.ByteCount+d.summary.ByteCount
	}
	if later.BaseID != "" {
		return Summary{}, NewDamaged("backup %s is incremental, and its base %s is missing; give the directory that has the whole chain", later.ID, later.BaseID)
	}
	total.Ancestors = findAncestors(headers)
	return total, nil
}

// baseState is the records of the base of an increment.
type baseState struct {
	fingerprinter
	header Header
	// backupIDs has the ID of each backup of the chain.
	backupIDs []string
	// sorted has the fingerprints, and isUnchanged an element for each.
	sorted      []fingerprint
	isUnchanged []bool
}

// readBase returns the state at the end of chain, which may be empty.
func (c Cluster) readBase(ctx context.Context, chain []io.Reader) (*baseState, error) {
	base := &baseState{}
	if len(chain) == 0 {
		return base, nil
	}
	addID := func(h Header) { base.backupIDs = append(base.backupIDs, h.ID) }
	summary, err := decodeChainWithHeaders(chain, addID, func(done Summary, site string, records []protocol.Record) error {
		for _, record := range records {
			base.sorted = append(base.sorted, base.computeFingerprint(site, record))
		}
		c.OnProgress(PhaseCheck, done.RecordCount, -1)
		return ctx.Err()
	})
	slices.SortFunc(base.sorted, compareFingerprints)
	base.header, base.isUnchanged = summary.Header, make([]bool, len(base.sorted))
	return base, err
}

// removeUnchanged returns the records that the base lacks, and marks the others.
func (b *baseState) removeUnchanged(site string, records []protocol.Record) []protocol.Record {
	if len(b.sorted) == 0 {
		return records
	}
	return slices.DeleteFunc(records, func(record protocol.Record) bool {
		index, exists := slices.BinarySearchFunc(b.sorted, b.computeFingerprint(site, record), compareFingerprints)
		if exists {
			b.isUnchanged[index] = true
		}
		return exists
	})
}

// listRemovals concatenates the fingerprints that removeUnchanged has not marked.
func (b *baseState) listRemovals() (removals []byte) {
	for index, isUnchanged := range b.isUnchanged {
		if !isUnchanged {
			removals = append(removals, b.sorted[index][:]...)
		}
	}
	return removals
}
