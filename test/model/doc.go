// Package model checks the revocation of cancelled calls (rule N12) on every interleaving of a small model.
//
// The model shares no code with the engine. Package hazards forces its counterexamples on the real code.
package model
