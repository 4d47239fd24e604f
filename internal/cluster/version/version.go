// Package version numbers the formats that the nodes of a cluster share: frames, log entries and checkpoints.
//
// Invariant: all running nodes of a cluster have the same cluster version, because the handshake refuses any other.
// A binary reads the stored data of every earlier released version, and refuses that of a later one.
package version

// Number identifies one set of formats.
type Number uint16

// Current is the cluster version of this binary. docs/reference/formats.md lists what each version has changed.
const Current Number = 11
