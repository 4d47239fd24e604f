// Package model checks the revocation of cancelled calls (rule N12), and ordered incarnations during a replica move,
// on every interleaving of a small model of each.
//
// The model shares no code with the engine. Package hazards forces its counterexamples on the real code.
package model
