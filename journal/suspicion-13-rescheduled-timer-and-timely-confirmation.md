# A rescheduled timer, and a timely confirmation

**Found by** model-labelled testers, by reading. Tests show both. Neither was run on separate processes.

**A timer that scheduled itself again under its own name and time could be lost.** A pass could find the new record before the response of the transaction that wrote it. It took the record for the running one and
moved on, so nothing fired it until a new leader. A record whose name is running now goes to the queue of retries. Test: `TestRescheduledTimerIsForgotten`.

**A timely `Confirm` could expire its reservation.** It read the time after its wait for the booking's lock. It now reads it first, which also shortens the lock. A confirmation that is refused with a conflict,
because an open transaction has the booking, is judged again at its retry. Test: `TestTimelyConfirmationExpiresInLockWait`.

**Cost.** A repeated `Confirm` reads the time too, and ignores a failure of that. No attempt failed.
