// Package model checks the revocation of cancelled calls (rule N12), ordered incarnations during a replica move, the
// stop between generations, the upgrade of an unfinished recovery, the handover of a slow leader (rule N7.1), and
// splits (rules S3 to S5), on every interleaving of a small model of each.
//
// The model shares no code with the engine. Packages hazards and format force its counterexamples on the real code.
package model
