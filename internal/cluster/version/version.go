// Package version numbers the formats that the nodes of a cluster share: frames, log entries and checkpoints.
//
// A binary reads every format in its Supported range, and writes those of the cluster version. The cluster
// version rises only after every node has durably promised to run no binary that lacks it.
package version

import "fmt"

// Number identifies one set of formats.
type Number uint16

// The versions that this binary can write. docs/formats.md lists what each adds.
const (
	V4 Number = 4
	V5 Number = 5
	V6 Number = 6
	V7 Number = 7
)

// Range is the versions from Min to Max, inclusive.
type Range struct{ Min, Max Number }

// Supported is the range of this binary. A release that adds a format raises Max, and one that deletes the code of
// an old format raises Min. Only tests assign it, before they start a node.
var Supported = Range{Min: V4, Max: V7}

// Intersect returns the versions that are in both r and other.
func (r Range) Intersect(other Range) Range {
	return Range{Min: max(r.Min, other.Min), Max: min(r.Max, other.Max)}
}

// IsEmpty reports whether r has no version.
func (r Range) IsEmpty() bool { return r.Min > r.Max }

// String returns "4" or "4 to 5".
func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}
