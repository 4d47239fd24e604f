# `load` stored `1,200` as 1, and misread line breaks

**Found by** the model-labelled backup and freight testers.

**Symptom.** Under `kind,site,id,quantity,note`, the row `voyage,s1,V1,1,200,` created one slot. `berth,s1,Terminal 1, North,` created "Terminal 1". A title that ends in LF above rows
that end in CR loaded nothing, with exit code 0. A header cell with a line break was refused with an unrelated message.

**Cause.** Empty cells were removed before a row's length was checked, and a berth's quantity was not read. The header was searched in physical lines, and the first line end decided
all others.

**Fix.** A row that is longer than the header is refused if any cell that nothing validates has a value. A berth's quantity must be empty, `-` or a number. The header is parsed as a CSV
record from the start of each line. Every CR without an LF, outside quotes, ends a line.

**Twins.** `voyage,s1,V1,1,200` has exactly five cells. It is refused as ambiguous if another row is shorter, which shows that the author omits empty cells. If all rows have one length,
it is a valid file with the note 200, and nothing can tell otherwise. JSON Lines took the last of two `quantity` keys, and now refuses them.

**Rejected.** Refusing every row that is longer than the header: a separator after each row is harmless where every cell is validated.

**Cost.** A berth with a quantity such as `n/a` is refused, with its line.

**Tests.** `TestReadAcceptsVariants`, `TestReadNamesLineAndCause`, `TestReadKeepsNumericColumnsAndQuotedLineEnds`.

## Rows of equal length

`1,200` still loaded as 1 if all rows had one length, and so did `1,200 TEU`. `1234,567` loaded as 1234 in any file. That nothing can tell the two readings apart is a reason to refuse, so
the check now ignores the other rows. It passes a quoted quantity, a space after the comma, and a header whose last column is required, where a split makes the row too long.

**Cost.** A valid comma-separated file with a number of up to three digits right after an unquoted quantity is refused, with the line and the remedy.
`TestReadKeepsNumericColumnsAndQuotedLineEnds` had required that guess, and now has six unambiguous forms. Four new cases of `TestReadNamesLineAndCause` fail without the fix.
