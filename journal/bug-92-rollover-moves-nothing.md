# The rollover example moved nothing for ordinary bookings

**Found by** the model-labelled freight tester.

**Symptom.** With 1,100 bytes of metadata each, 1,000 bookings exceeded the limit on a transaction's events. With shared berth choices, the amendments deadlocked, and the serial retry outlasted the timeout.

**Cause.** A batch was any 1,000 bookings.

**Fix.** The example plans its batches (`batch.go`): at most 512 KiB, and no two bookings that list the same window.

**Twins.** Any rejection but a sold-out voyage, and a closed window, failed the whole batch on every repeat. Such a booking is now reported as one that does not fit.

**Rejected, by reasoning.** Halving the batch after an error: a deadlock shows only as a slow serial retry.

**Cost.** The bookings are read once more. Those that all list one window take a transaction each, so the default timeout is now 10 minutes. The script needs less than the earlier minute.

**Test.** `TestBatchesAreSmallAndShareNoWindow`.

## One long booking ID stopped the rollover

The model-labelled connectors tester booked an ID of 250 bytes, and `roll-over` moved none of ten bookings. The amendment's ID contained the booking's, and exceeded 256 bytes.
It now contains that ID's SHA-256 digest. `TestRolloverMovesTheBookingsThatFit` has IDs of up to 256 bytes, and failed before.
