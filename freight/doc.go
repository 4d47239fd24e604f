// Package freight books cargo across sites. It uses only the public API of package fencetx.
//
// A node calls [Register] to host the procedures. A program calls them through a [Client].
//
// Invariants of the committed state: a voyage's slots and an account's balance are never negative, at
// most one booking holds a berth window, and a booking ID takes effect at most once. They hold as long
// as only this package's procedures write the records that [GetVoyageKey] and its siblings name.
//
// # Rounds
//
// The root of a booking groups the work by shard and sends one call to each, all in parallel, so it takes one wide-area
// round trip. It inserts the booking's record and each window, adds to the voyages and the account under escrow, and
// reads each berth. An existing booking record overrides every other result.
//
//   - If a window is taken, its shard tries the later choices: its own in place, and each other one in a
//     subtransaction. A request that shares a window with an earlier one runs in a later round. So does the fallback of
//     more than three choices, with SkipLocked or on several shards. These steps run in turn, so a request with very
//     many needs a timeout above the default of 10 s.
//   - The Adds, the ID and each last berth choice are required operations, so the first failure ends the other waits.
//     Those of an amendment, or of a booking inside another transaction, are not, because a commit may follow their
//     failure.
//   - A rejection commits only the booking's record, with the reason (rule N5). A rejected hold is aborted, and then
//     recorded.
//   - A repeat takes one round: the record gives the status, each claim stops at the booking's own window, and no write
//     commits. A snapshot round reads the fallback records only for a hold, after a conflict, or if several choices
//     remain possible.
//   - A cancel calls the shard of the booking's record, which calls the sites.
//   - An amendment does the same beside the insert of its own ID. One round adds the net change to each counter and
//     frees the old windows, and a second takes the new ones.
//   - A reservation first reads the time from a majority of the sites. Its timer is written beside the booking's round.
//     If the refund at its expiry would take a quantity above 2^63-1, it still expires, and a timer makes the refund
//     once that fits.
package freight
