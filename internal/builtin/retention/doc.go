// Package retention frees the finished records of a rule. Cluster drives one run from a client, and Rules has the
// procedures that the run calls. The root package has the public types, and declares those procedures.
//
// Invariant: the record of a request ID is deleted only by a transaction that has read a committed floor above the ID's
// epoch, and a floor only rises (rule N6).
package retention
