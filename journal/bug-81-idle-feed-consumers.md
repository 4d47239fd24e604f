# About 130 idle feed consumers starved the others

**Found by** the model-labelled clients tester and the model-labelled stress tester.

**How it showed.** Of 256 consumers that waited on an empty feed, over 100 got `overloaded` again and again, and had no change 20 s after its commit.

**Cause.** A request reserved a whole page, 512 KB by default, for all of its wait. Readers that had a reservation kept it.

**Fix.** A reader asks for 32 KiB in all, and reserves that, until a coordinator's batch is truncated. An empty batch returns that coordinator to the small size. All 1,024 permitted requests fit half the limit.

**Not chosen.** Reserving a page only while fetches are in flight: a waiting reader polls every 100 ms, so across a wide area they nearly always are.

**Cost.** One more round trip for the first page of a backlog.

**Test.** `TestWaitingReadersDoNotFillTheLimitOfBytes`.
