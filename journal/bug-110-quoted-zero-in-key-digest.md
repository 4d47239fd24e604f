# An equal repeat got `idempotency_key_reused`

**Found by** a model-labelled check of the clients.

**How it showed.** One request had `"fee": "0"` for a field with the JSON option `string`, and its repeat omitted the field.

**Cause.** The canonical form decoded a member without its field's tag, so the zero stayed. So did the zero of a type whose `UnmarshalJSON` reads an object or a list.

**Fix.** Both are removed. A stored key has only a digest of the old form, so a repeat that does not match searches the forms with such zeros: its own, the one with all, every choice of fields, and
every choice of single members. A search that ends at its bound of 1,024 forms gives `outcome_unknown`, as for [older digests](inconclusive-key-digests.md).

| option | result |
| --- | --- |
| Compare only with the repeat's own old form (not built) | It misses a stored key whose first request had the zero, if the repeat omits it. |
| Search for every record (not built) | A reused key with more than 10 such zeros would never get its definite error. |
| **A bit in new records, and a search for the others** | Chosen. |

A later check found two more cases, which are now removed too: the `null` of a nil `json.RawMessage`, and an empty list or map of a type with `UnmarshalJSON`.
With `omitempty` or `omitzero` that `null` stays, because it then differs from an omitted member, as in a patch.

**Cost.** The third-highest bit of a record's time, within cluster version 9. Only a mismatch with an old record searches.

**Tests.** `TestHashIgnoresEncodedZeros` and `TestNewRecordNeedsNoSearchForZeros`.
