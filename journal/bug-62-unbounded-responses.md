# One valid request took gigabytes, or got a response that gRPC cannot receive

**Found by** the model-labelled stress tester and the model-labelled clients tester.

**How it showed.**

- A `Renew` of 131,072 ended handles had a response of 522 MB. The node took over 2 GiB, lost its leaderships and aborted another client's transaction.
- `KeepAlive` for 50,000 ended holds had a response above gRPC's default limit.
- `ReadBookings` of 5,000 large bookings took up to 2.6 GiB at their shard.

**Cause.** Each bounded a count and not its bytes. Every ended handle had a full copy of its cause, and a shard's output was checked only after its procedure had returned.

**Fix.** After 128 KiB of messages, a renewal's causes keep only their code and reason, on every hop. Over gRPC, a response lists the handles that fit 4 MiB, and `omitted_count` counts the
rest. Freight stops reading at a shard, and stops decoding at the root, once the records exceed the limit of an output.

**Twins.** Millions of empty elements in `CallFirst`, `KeepAlive` or `Quote` took hundreds of megabytes before any check. Both services now count a large request's values before they decode it.

**Not enough.** Sharing the causes alone: the text of 131,072 handles is itself about 4 MiB.

**Cost.** A client that ignores `omitted_count` learns of those handles at a later renewal. The two new fields are compatible additions.

**Test.** `TestRenewalResponseDoesNotRepeatLongCauses`, `TestLargestRenewalFitsAGRPCResponse`, `TestElementsAreCountedBeforeDecoding` and `TestOversizedReadStopsAtItsShard`.
