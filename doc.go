// Package fencetx runs nested transactions across the sites of a fencetx cluster.
//
// An application declares each [Procedure] once with [NewProcedure], registers its implementation in
// a [Registry], and hosts the registry with package node. A [Client] runs a procedure as a top-level
// transaction with [Procedure.Run], or drives a transaction step by step with
// [Client.RunTransaction] and [Client.Begin]. Both kinds of code use a [Tx] to read and write
// records, start subtransactions and call procedures at other sites.
//
// Invariant: committed transactions are serializable, and no Tx, not even one of an aborted
// transaction, returns data that a serial order of committed transactions plus its own prior work
// could not produce. Where that is in doubt, the operation fails and the Tx's context is cancelled
// with an [*Error] as its cause.
//
// Caller's obligations: a procedure or transaction function may run more than once and may be
// aborted at any point, so it keeps its effects in records. It does not pass what it read to
// another activity except through arguments, results and records.
package fencetx
