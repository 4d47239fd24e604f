# A partner's repeat of a committed booking got `id_reused`

**Found by** a model-labelled tester of the clients, on real processes.

**Symptom.** A partner booked, another token amended the booking so that another account paid, and the partner repeated its request. It got `id_reused`, which the manual gives as proof that the request never commits, so it would book the cargo again.

**Cause.** The repeat must not show the booking's state to a partner that no longer owns it, and used that error to hide it.

**Fix.** The answer is `id_expired`, which means that the request may have committed and cannot commit again. Its message names the amendment. A new reason would be more exact, but every client would have to learn it.

**Test.** `TestRepeatHidesMovedBooking`, which required `id_reused`.
