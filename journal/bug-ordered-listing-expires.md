# Ordered listings expired

**Found by** a model-labelled tester of the listings.

**Symptom.** With 1.5 million bookings of one account and 900,000 of another, on three shards, every ordered `ListBookings` failed with `expired` after 9 s, without a cursor.

**Cause.** Postings are in the order of a hash. Each ordered page therefore resolved the name of every match, with one read of a name bucket for each.

**Fix.** A read counts the term's postings first. With few it sorts them, and reads each name bucket once. With more it scans the stored records from the cursor and tests them, for about as long as the sort would take, and then sorts.
Above 32,768 buckets or 262,144 postings it never sorts: it scans at most 32,768 records, and the page ends there with a cursor. The store's iterators gained `SeekBefore` for descending scans. No disk format has changed.

Freight repeated an index read until it had a record, which would have expired in a long run of other bookings. It now continues from `Page.GetEnd`, a new method without which a merge of several terms cannot pass an empty page.
That key can be another partner's booking. So a cursor has either the partner's own last booking, or the shortest name between the ends of two rounds.

A model-labelled tester found two faults in the first version. The scan had no limit on its time, so a function of 1 ms made pages expire that a sort had served. It now runs the function for 100 ms at most.
And a scan could end at an unpublished record with an affinity, whose key the cursor then showed. It now seeks past the records outside the index, and ends at a covered record, or at the shortest name between two distant affinities.

**Options not taken.** Sorted segments would change the format, and still need a seek in each of them, of which a shard gains 4,320 a day. A faster sort alone only moves the limit.

**Cost.** On the same data, a page of 100 takes 0.02 to 0.05 s. A first page took 0.46 s behind 900,000 other bookings, and 1.05 s behind 1.5 million.
A frequent term that lies behind many millions of other records gives empty pages, and the scan runs the index's function on those records.

**Tests.** `TestOrderedPageOfFrequentTermReadsFewPairs` replaces the expected failure, with a stricter limit on the reads. `TestOrderedReadEndsWithinItsBudget` and `TestOrderedListingContinuesAfterEmptyPages` fail under their mutants.
`TestListingCrossesOtherPartnersBookingsWithoutTheirIDs` covers freight's cursors.
