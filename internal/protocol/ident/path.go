package ident

import (
	"encoding/binary"
	"strconv"
	"strings"
)

// Path locates an activity in its transaction's tree. It is the concatenation of the child indexes
// from the root, each as a uvarint. Uvarints are prefix-free, so a string prefix is an ancestor.
// The root's path is empty.
type Path string

// sharedParentCount is the number of the root's children that have the paths of their own first children in sharedPaths.
const sharedParentCount = 4

var sharedPaths = func() Path {
	var paths []byte
	for position := range sharedParentCount * 0x80 {
		paths = append(paths, byte(position/0x80), byte(position%0x80))
	}
	return Path(paths)
}()

// CopyPath is Path(encoded). It needs no allocation for the calls of a run with an idempotency key.
func CopyPath(encoded []byte) Path {
	if len(encoded) != 2 || encoded[0] >= sharedParentCount || encoded[1] >= 0x80 {
		return Path(encoded)
	}
	offset := 2 * (int(encoded[0])*0x80 + int(encoded[1]))
	return sharedPaths[offset : offset+2]
}

// AppendChild returns the path of the child of p that has the given index.
func (p Path) AppendChild(index uint32) Path {
	if p == "" && index < 0x80 {
		// The runtime has every one-byte string, so the root's first children need no allocation.
		return Path([]byte{byte(index)})
	}
	if len(p) == 1 && index < 0x80 {
		return CopyPath([]byte{p[0], byte(index)})
	}
	var buffer [binary.MaxVarintLen32]byte
	return p + Path(buffer[:binary.PutUvarint(buffer[:], uint64(index))])
}

// Contains reports whether other is p or a descendant of p.
func (p Path) Contains(other Path) bool {
	return strings.HasPrefix(string(other), string(p))
}

// GetBranch returns the index of the child of ancestor that contains p. The result is false if p is
// not a proper descendant of ancestor.
func (p Path) GetBranch(ancestor Path) (uint32, bool) {
	if len(p) <= len(ancestor) || !ancestor.Contains(p) {
		return 0, false
	}
	var index uint32
	for offset, shift := len(ancestor), 0; offset < len(p); offset, shift = offset+1, shift+7 {
		index |= uint32(p[offset]&0x7f) << shift
		if p[offset] < 0x80 {
			break
		}
	}
	return index, true
}

// GetCommonAncestor returns the longest path that contains both p and other.
func (p Path) GetCommonAncestor(other Path) Path {
	length := 0
	for offset := 0; offset < len(p) && offset < len(other) && p[offset] == other[offset]; offset++ {
		if p[offset] < 0x80 {
			length = offset + 1
		}
	}
	return p[:length]
}

// GetParent returns the parent's path and the index of p in it. p must not be the root.
func (p Path) GetParent() (Path, uint32) {
	length := len(p) - 1
	for length > 0 && p[length-1] >= 0x80 {
		length--
	}
	index, _ := p.GetBranch(p[:length])
	return p[:length], index
}

// GetDepth returns the number of ancestors of p.
func (p Path) GetDepth() int {
	depth := 0
	for offset := range len(p) {
		if p[offset] < 0x80 {
			depth++
		}
	}
	return depth
}

// String formats the path as /index/index.
func (p Path) String() string {
	if p == "" {
		return "/"
	}
	parent, index := p.GetParent()
	return strings.TrimSuffix(parent.String(), "/") + "/" + strconv.FormatUint(uint64(index), 10)
}
