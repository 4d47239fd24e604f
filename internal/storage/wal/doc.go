// Package wal implements storage.Log on files. docs/reference/formats.md specifies the format, and
// journal/write-ahead-log.md has the measurements behind it.
//
// The log is a sequence of segment files. One background goroutine writes all buffered records as
// one block-aligned frame and syncs it. Obsolete segments are overwritten instead of deleted,
// because a sync that allocates no blocks needs no file system metadata write.
//
// Invariant: a frame is written only after the previous frame is durable, and never shares a block
// with it. So a crash can tear only the last frame, and an invalid frame that has a valid successor
// is damage to synced data. The file is durably longer than a frame before that is written, so a
// file that ends at or within a frame is damaged too.
//
// The caller must have exclusive access to the directory. One goroutine at a time calls the methods
// of a Log.
package wal
