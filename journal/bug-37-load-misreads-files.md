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

## A failed attempt for rows of equal length

Commit 65b9b92 refused an unquoted `1,200`, `1234,567` or `1,200 TEU` before an extra column, whatever the rows' lengths. The model-labelled tester of fixes showed that it refused ordinary files (`500,40HC`, `500,"200"`,
`1200,3 March`), and that `1, 200` in rows of unequal length now loaded as 1. It is undone. Left to try: keep the check of lengths, and add the refusal only for two unquoted cells of digits.
