package pebblestore

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableBufferBytes is the size of one system call. Pebble would make one for each 4 KiB.
	tableBufferBytes = 64 << 10
	// bytesPerWriteback bounds the data that a table gives the disk at once, behind which a sync of the log may wait.
	bytesPerWriteback = 256 << 10
)

// tableFile buffers and paces a file that is only appended to.
type tableFile struct {
	vfs.File
	buffer     *bufio.Writer
	afterWrite func(byteCount int)
	// length is the number of bytes written, of which the disk has been given writebackLength.
	length, writebackLength int64
}

func newTableFile(file vfs.File, afterWrite func(byteCount int)) *tableFile {
	return &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes), afterWrite: afterWrite}
}

func (f *tableFile) Write(data []byte) (int, error) {
	defer f.afterWrite(len(data))
	byteCount, err := f.buffer.Write(data)
	if f.length += int64(byteCount); err == nil && f.length-f.writebackLength >= bytesPerWriteback {
		f.writebackLength = f.length - f.length%bytesPerWriteback
		_, err = f.SyncTo(f.writebackLength)
	}
	return byteCount, err
}

func (f *tableFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
