// Package diskspace keeps a node running while its file systems are full. journal/bug-140-full-disk.md has the design.
//
// A Guard measures the free space, holds reserves, and repeats a write that the file system has refused for lack of space.
//
// Invariant: a write returns nil only if the file system has accepted all of its bytes, and no sync is ever repeated,
// because a failed one may have dropped data.
package diskspace
