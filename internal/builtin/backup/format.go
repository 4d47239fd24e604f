// Package backup writes a snapshot of a whole cluster to a stream, and restores one into a new cluster.
// docs/reference/formats.md describes the stream.
//
// Invariant: Restore changes nothing before it has checked the whole stream and the target, and reports
// success only after it has read back exactly the stream's records. Every node must register
// RunProcedure under ProcedureName.
package backup

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// Magic starts every backup.
	Magic = "FENCEBAK"
	// A full backup has fullVersion, so that release 0.1.0 reads it, and refuses only an increment.
	fullVersion, incrementVersion, encryptedVersion, partVersion = 1, 2, 3, 4
	// maxFrameBytes is above a page with a last record of the maximum size.
	maxFrameBytes = 4 << 20
)

// The kinds of frames.
const (
	frameHeader byte = iota + 1
	frameRecords
	frameTrailer
	frameRemovals
	framePartPage
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged matches the error for a stream that is not a complete backup that this release can read.
var ErrDamaged = &txerror.Error{Code: txerror.InvalidArgument, Reason: "backup_damaged", Message: "backup damaged"}

// Header is the content of the first frame.
type Header struct {
	// ID is random. It tells the repeat of a restore from the restore of another backup.
	ID string `json:"id"`
	// BaseID is empty for a full backup.
	BaseID string `json:"baseId,omitempty"`
	// Timestamp is that of the snapshot, and CreatedAt the client's wall clock just after that was opened.
	Timestamp int64     `json:"timestamp,string"`
	CreatedAt time.Time `json:"createdAt"`
	// Instance and InstanceCreatedAt identify the cluster. They are zero if its release did not report them.
	Instance          uint64    `json:"instance,omitempty,string"`
	InstanceCreatedAt time.Time `json:"instanceCreatedAt,omitzero"`
	// Generation and GenerationNonce are the counter and the nonce of the snapshot's generation, within which timestamps
	// ascend. They are zero before the first forced recovery, and in a backup of an earlier release.
	Generation      uint64 `json:"generation,omitempty"`
	GenerationNonce uint64 `json:"generationNonce,omitempty,string"`
	// RestoredID names the backup from which the cluster was restored, if any.
	RestoredID string `json:"restoredId,omitempty"`
	// LegacyID is random, and tells apart the clusters with the instance legacyNonce. It is zero in a backup of an earlier release.
	LegacyID uint64 `json:"legacyId,omitempty,string"`
	// Ancestors has the identities of the cluster of RestoredID and of its own ancestors, in hexadecimal. It is empty if
	// an earlier release ran the restore.
	Ancestors string `json:"ancestors,omitempty"`
	// IsEncrypted is set in the header that precedes the ciphertext of an encrypted backup.
	IsEncrypted bool `json:"encrypted,omitempty"`
	// Recipients is set likewise. It has a digest of each public key, separated by spaces.
	Recipients string `json:"recipients,omitempty"`
	// Part describes a file of a continuous backup, and is empty in any other.
	Part string `json:"part,omitempty"`
}

func (h Header) getVersion() uint32 {
	switch {
	case h.IsEncrypted:
		return encryptedVersion
	case h.Part != "":
		return partVersion
	case h.BaseID == "":
		return fullVersion
	default:
		return incrementVersion
	}
}

// Summary describes a backup, or in a progress report the part that is done.
type Summary struct {
	Header
	RecordCount int64 `json:"recordCount"`
	ByteCount   int64 `json:"byteCount"`
	// RemovalCount counts the records of its base that an increment just written deletes or replaces.
	RemovalCount int64 `json:"removalCount,omitempty"`
}

// encoder writes frames. Each checksum covers every earlier byte, so a lost or moved frame is detected.
type encoder struct {
	output   io.Writer
	summary  Summary
	checksum uint32
	frame    wire.Writer
}

func newEncoder(output io.Writer, content Header) (*encoder, error) {
	e := &encoder{output: output, summary: Summary{Header: content}}
	payload, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	if err := e.writeBytes(binary.LittleEndian.AppendUint32([]byte(Magic), content.getVersion())); err != nil {
		return nil, err
	}
	return e, e.writeFrame(frameHeader, payload)
}

func (e *encoder) writeBytes(data []byte) error {
	e.checksum, e.summary.ByteCount = crc32.Update(e.checksum, castagnoliTable, data), e.summary.ByteCount+int64(len(data))
	_, err := e.output.Write(data)
	return err
}

func (e *encoder) writeFrame(kind byte, payload []byte) error {
	for _, part := range [][]byte{binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(payload))), payload} {
		if err := e.writeBytes(part); err != nil {
			return err
		}
	}
	// A CRC over data followed by its own CRC is a constant, so the checksums themselves are not covered.
	e.summary.ByteCount += crc32.Size
	_, err := e.output.Write(binary.LittleEndian.AppendUint32(nil, e.checksum))
	return err
}

// writeRecords writes one page. site owns those of its records that belong to a site.
func (e *encoder) writeRecords(site string, records []protocol.Record) error {
	e.frame.Data, e.summary.RecordCount = e.frame.Data[:0], e.summary.RecordCount+int64(len(records))
	putRecords(&e.frame, site, records)
	return e.writeFrame(frameRecords, e.frame.Data)
}

func putRecords(w *wire.Writer, site string, records []protocol.Record) {
	w.PutString(site)
	for _, record := range records {
		protocol.PutRecord(w, record)
	}
}

func getRecords(r *wire.Reader) (site string, records []protocol.Record) {
	site, records = r.GetString(), protocol.GetRecords(r)
	for _, record := range records {
		if record.Key.Space == protocol.SpaceMetadata || record.Key.Space.BelongsToSite() && site == "" {
			r.Fail()
		}
	}
	return site, records
}

// writeRemovals writes concatenated fingerprints.
func (e *encoder) writeRemovals(removals []byte) error {
	e.summary.RemovalCount = int64(len(removals) / fingerprintBytes)
	for payload := range slices.Chunk(removals, maxFrameBytes) {
		if err := e.writeFrame(frameRemovals, payload); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) writeTrailer() error {
	return e.writeFrame(frameTrailer, binary.LittleEndian.AppendUint64(nil, uint64(e.summary.RecordCount)))
}

// decoder reads the frames of an encoder.
type decoder struct {
	input    *bufio.Reader
	source   errorRecorder
	summary  Summary
	checksum uint32
}

// NewDamaged returns an error that matches ErrDamaged.
func NewDamaged(format string, arguments ...any) error {
	err := *ErrDamaged
	err.Message = fmt.Sprintf(format, arguments...)
	return &err
}

func (d *decoder) readBytes(length int) ([]byte, error) {
	data := make([]byte, length)
	count, err := io.ReadFull(d.input, data)
	if d.summary.ByteCount += int64(count); err == nil {
		return data, nil
	} else if d.source.err != nil {
		// It may be io.ErrUnexpectedEOF too, for a closed connection.
		return nil, d.source.err
	}
	return nil, NewDamaged("the backup is incomplete: it ends at byte %d, before its trailer", d.summary.ByteCount)
}

func (d *decoder) readFrame() (kind byte, payload []byte, err error) {
	offset := d.summary.ByteCount
	start, err := d.readBytes(5)
	if err != nil {
		return 0, nil, err
	}
	length := binary.LittleEndian.Uint32(start[1:])
	if length > maxFrameBytes {
		return 0, nil, NewDamaged("the backup is damaged: the frame at byte %d has length %d, above the limit %d", offset, length, maxFrameBytes)
	}
	if payload, err = d.readBytes(int(length) + crc32.Size); err != nil {
		return 0, nil, err
	}
	d.checksum = crc32.Update(crc32.Update(d.checksum, castagnoliTable, start), castagnoliTable, payload[:length])
	if stored := binary.LittleEndian.Uint32(payload[length:]); stored != d.checksum {
		return 0, nil, NewDamaged("the backup is damaged: the frame at byte %d has checksum %08x, expected %08x", offset, stored, d.checksum)
	}
	return start[0], payload[:length], nil
}

func (d *decoder) readHeader() error {
	if start, err := d.input.Peek(len(Magic)); err == io.EOF || err == nil && string(start) != Magic {
		return NewDamaged("the input is not a backup: it does not start with %q", Magic)
	}
	start, err := d.readBytes(len(Magic) + 4)
	if err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(start[len(Magic):]); version < fullVersion || version > partVersion {
		return NewDamaged("the backup has format version %d; this release reads versions up to %d", version, partVersion)
	}
	d.checksum = crc32.Checksum(start, castagnoliTable)
	kind, payload, err := d.readFrame()
	if err == nil && (kind != frameHeader || json.Unmarshal(payload, &d.summary.Header) != nil || d.summary.ID == "") {
		return NewDamaged("the backup is damaged: its header is malformed")
	}
	return err
}

// newDecoder reads the header.
func newDecoder(input io.Reader) (*decoder, error) {
	d := &decoder{source: errorRecorder{input: input}}
	d.input = bufio.NewReader(&d.source)
	return d, d.readHeader()
}

// ReadHeader reads only the start of a backup.
func ReadHeader(input io.Reader) (Header, error) {
	d, err := newDecoder(input)
	return d.summary.Header, err
}

// readPages calls visit for each page, and returns the concatenated fingerprints of the removed records.
func (d *decoder) readPages(visit func(site string, records []protocol.Record) error) (removals []byte, _ error) {
	if d.summary.Part != "" {
		return nil, txerror.New(txerror.InvalidArgument, "the input is one file of a continuous backup; give the destination that has all of them")
	}
	if d.summary.IsEncrypted {
		return nil, txerror.New(txerror.InvalidArgument, "backup %s is encrypted; the restore command decrypts it with --identity-file", d.summary.ID)
	}
	for {
		offset := d.summary.ByteCount
		kind, payload, err := d.readFrame()
		r := &wire.Reader{Data: payload}
		switch {
		case err != nil:
			return nil, err
		case kind == frameTrailer:
			return removals, d.checkTrailer(r)
		case kind == frameRemovals && len(payload)%fingerprintBytes == 0:
			removals = append(removals, payload...)
			continue
		}
		site, records := getRecords(r)
		if kind != frameRecords || r.Err != nil {
			return nil, NewDamaged("the backup is damaged: the frame of kind %d at byte %d is malformed", kind, offset)
		}
		d.summary.RecordCount += int64(len(records))
		if err := visit(site, records); err != nil {
			return nil, err
		}
	}
}

func (d *decoder) checkTrailer(r *wire.Reader) error {
	if count := r.GetFixed(); r.Err != nil || r.HasMore() || count != uint64(d.summary.RecordCount) {
		return NewDamaged("the backup is damaged: it has %d records, but its trailer counts %d", d.summary.RecordCount, count)
	}
	switch _, err := d.input.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return NewDamaged("the backup is damaged: data follows its trailer at byte %d", d.summary.ByteCount)
	default:
		return err
	}
}
