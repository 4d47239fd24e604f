//go:build !invariants

package invariant

// IsExhaustive reports that the build has the tag "invariants", which adds full scans and poisons pooled and
// evicted memory. It is off by default because of its CPU cost, and on in the simulator and the fault tests.
// See journal/invariants.md.
const IsExhaustive = false
