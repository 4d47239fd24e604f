# The rollover example moved nothing for another spelling of the voyage

**Found by** the model-labelled connectors tester.

**How it showed.** With the voyage typed in NFD, the command reported success and left every booking on it.

**Cause.** The listing resolves the spelling, and the example then compared the typed one with the stored one.

**Fix.** It finds the stored spelling in each booking.

**Cost.** None.

**Test.** `TestRolloverMovesTheBookingsThatFit`.
