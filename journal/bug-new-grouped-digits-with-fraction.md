# `load` stored `1,200.50` as 1

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** Before an extra column, in a file whose rows omit empty cells, `1,200.50` and `+1,200` loaded as 1, and `12,50` as 12.

**Cause.** The pattern for a split quantity allowed no sign, no fraction but zeros, and no decimal comma.

**Fix.** It matches all three.

**Twins.** A row that is shorter than the header shows as well that cells are omitted, and now counts. If every row is complete, the file is valid and nothing can tell otherwise.

**Cost.** A file with short rows, and a number of up to three digits right after a quantity, is refused with its line until the rows are complete.

**Test.** Four cases of `TestReadNamesLineAndCause`.
