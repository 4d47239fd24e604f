// Package fsutil holds the file operations that the storage implementations share.
package fsutil

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockSize is the largest common physical sector size, and the alignment that direct I/O requires.
const BlockSize = 4096

// CompactionCategory is what Pebble passes to Create for the output of a compaction.
const CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// Wrapper is a file system that may leave the successful operations on its files unchanged.
type Wrapper interface{ IsDefault() bool }

// IsDefault reports whether system calls on the descriptors of the files of fs may replace their methods.
func IsDefault(fs vfs.FS) bool {
	wrapper, isWrapper := fs.(Wrapper)
	return fs == vfs.Default || isWrapper && wrapper.IsDefault()
}

// IsOutOfSpace reports whether err says that the file system or a quota is full.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(SyncFile(fs, directory), directory.Close())
}

// ReadFile returns the contents of the file at path.
func ReadFile(fs vfs.FS, path string) (data []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// WriteFile creates or overwrites the file at path and syncs its content, but not its directory.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Unlike Write, WriteAt leaves content unchanged.
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, SyncFile(fs, file), file.Close())
}

// ReplaceFile is an atomic and durable WriteFile.
func ReplaceFile(fs vfs.FS, path string, content []byte) error {
	temporaryPath := fs.PathJoin(fs.PathDir(path), "replacement.tmp")
	if err := WriteFile(fs, temporaryPath, content); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// IsDataLoss reports whether the error of a read means that the file is missing, too short or unreadable on its medium.
func IsDataLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.EIO) || isMediumError(err)
}

// AllocateAligned returns size zero bytes whose address is a multiple of BlockSize. It is not
// inlined, so the buffer is always on the heap, where its address is stable.
//
//go:noinline
func AllocateAligned(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) & (BlockSize - 1))
	return buffer[start : start+size : start+size]
}
