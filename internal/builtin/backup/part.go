package backup

import (
	"io"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A part is one file of a continuous backup. It has the frames of a backup, and its header has a Part. No part is
// a state of the cluster by itself, so decodeChain refuses it.

// WritePart writes header and the pages that writePages passes to writePage, and returns the size of the part.
func WritePart(output io.Writer, header Header, writePages func(writePage func(page []byte) error) error) (byteCount int64, _ error) {
	e, err := newEncoder(output, header)
	if err != nil {
		return 0, err
	}
	err = writePages(func(page []byte) error {
		e.summary.RecordCount++
		return e.writeFrame(framePartPage, page)
	})
	if err == nil {
		err = e.writeTrailer()
	}
	return e.summary.ByteCount, err
}

// ReadPart calls checkHeader, and then visit for each page. Only a nil error shows that the pages are complete.
func ReadPart(input io.Reader, checkHeader func(Header) error, visit func(page []byte) error) error {
	d, err := newDecoder(input)
	if err == nil {
		err = checkHeader(d.summary.Header)
	}
	for err == nil {
		offset := d.summary.ByteCount
		kind, payload, readErr := d.readFrame()
		switch {
		case readErr != nil:
			return readErr
		case kind == frameTrailer:
			return d.checkTrailer(&wire.Reader{Data: payload})
		case kind != framePartPage:
			return NewDamaged("the backup is damaged: the frame of kind %d at byte %d is malformed", kind, offset)
		}
		d.summary.RecordCount++
		err = visit(payload)
	}
	return err
}

// WriteRecords writes a full backup with header and the records that writePages passes to writePage. site owns those
// of a page's records that belong to a site.
func WriteRecords(output io.Writer, header Header, writePages func(writePage func(site string, records []protocol.Record) error) error) error {
	e, err := newEncoder(output, header)
	if err == nil {
		err = writePages(e.writeRecords)
	}
	if err == nil {
		err = e.writeTrailer()
	}
	return err
}
