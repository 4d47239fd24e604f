// Package verify checks a history of `fencetx bench` against the system's promises. It imports nothing
// of the engine, the library or the freight application.
//
// Invariant: timestamps only propose a serial order. The checker executes the commits in that order on
// its own model of the records and compares every answer with the model, so a wrong timestamp causes a
// violation and cannot hide one. The probes' order comes from the data alone.
//
// # Answers
//
//   - A commit or a cancel must fit the state at its timestamp. On a window or an ID it follows every commit that was
//     acknowledged before it started.
//   - A quote or a repeat must fit the state at its timestamp. A quote's state has no request that started after the
//     quote had ended, and each of its values has every commit that any client had received before it started.
//   - A rejection, a hold or booking_not_found must fit, for each record apart, a state that existed during the
//     request. A window that a rejection skipped needs a hold that had not ended.
//   - Every answer for a rejected ID must be that rejection, with the same reason. A history of version 1 is exempt.
//   - The final state must have all commits.
//   - In the change feed, each booking's changes lead step by step to its final state, and timestamps never decrease.
//
// A commit whose acknowledgement was lost has no known timestamp. The checker narrows it to an interval from the
// answers that must or must not include it, and requires each answer to be possible within those intervals. It does not
// search for one assignment that fits all answers at once. If such a booking is cancelled before any answer names its
// berths, its windows are not checked. The report counts both.
//
// # Groups
//
// A group (package lifecycle) has six records of its own, a reservation that several clients list, amend, confirm and
// cancel around its deadline, and a competing booking. The checker searches all orders of its requests that respect
// real time, with the expiry as a further step, for one in which a sequential model gives every answer. A reservation
// that remains two minutes after the faults is a violation. A deadline has a tolerance of 100 ms, plus twice the errors
// that faults have left in the clocks: of the second-worst wall clock for an early expiry, and of the worst for a late
// confirmation.
//
// Every fourth group has old UUIDv7s and is archived, with one interruption, while its requests are repeated. The lines
// of its files are reads in the same search. Each repeat must be id_expired or a repeat, and must change no quantity.
//
// # Probes
//
// A probe (package probe) has five lists and two counters at random sites. Each writer appends its number to every list
// and increments every counter, so the final lists are the only serial order. A reader reads the records late, in
// nested calls whose ancestors fail, cancel it, time out or lose their node. Every view must equal one prefix of the
// writers plus the transaction's own writes.
//
// For the cleanup bound, activities record how long they ran after their root had ended, on their nodes' real clocks.
// At the bound, a transaction locks the probe's records without waiting, and any conflict but an in-doubt intent is a
// violation.
package verify
