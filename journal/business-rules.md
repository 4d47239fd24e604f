# Hooks and ordered listings

## OnChange

An application could not keep its own records in step with confirmations and expiries, or promote a waiting list in the transaction that frees the slots.

| option | verdict |
| --- | --- |
| Call the hook where the change is emitted | A cancel emits before it returns its slots, so the hook could not book them. |
| Collect changes in a context value | Each booking would look the value up, which pins its activity, and a derived context would skip the hook silently. |
| Wrap the five functions that change a booking (chosen) | Without a hook the registered functions are unchanged, apart from one nil check. |

A hook's `ErrRejected` would reach the client as a final rejection that no record backs, so freight's own errors become `ErrChangeRefused`.
An expiry that ignored every error would lose the application's record on a mere conflict, and one that retried for ever would keep the slots. It retries for 10 s.
The first test assumed that the hook never runs for a repeated amendment. It does, in parallel with the insert of the ID, and is undone.

## Order

Postings are in the order of a hash, with no names, which is what makes the index cheap for the booking path. An index in name order would add a store key for each of a booking's terms.
So an ordered page sorts the names of the term's candidates at each shard, and reads only the records that it returns. A page then costs in proportion to the term's bookings, which suits
"my latest 20" and not a full export. A status in the term would have needed a new index and a rebuild; the filter instead reads up to four growing rounds for each page.
