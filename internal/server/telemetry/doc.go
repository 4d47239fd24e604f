// Package telemetry turns a node's engine state into Prometheus metrics, log events and OpenTelemetry traces.
//
// Invariant: metrics and events are derived from engine.Status when they are needed, so transactions
// pay nothing for them. The Tracer and the log handler run under an executor's mutex and never wait
// for a collector. Labels hold neither keys nor transaction IDs.
package telemetry
