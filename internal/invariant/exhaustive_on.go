//go:build invariants

package invariant

// IsExhaustive reports that the build has the tag "invariants".
const IsExhaustive = true
