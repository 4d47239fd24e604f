# `load` stored `1,200` as 1, and misread line breaks

**Found by** the model-labelled backup and freight testers.

**Symptom.** Under `kind,site,id,quantity,note`, the row `voyage,s1,V1,1,200,` created one slot. `berth,s1,Terminal 1, North,` created "Terminal 1". A title that ends in LF above rows
that end in CR loaded nothing, with exit code 0. A header cell with a line break was refused with an unrelated message.

**Cause.** Empty cells were removed before a row's length was checked, and a berth's quantity was not read. The header was searched in physical lines, and the first line end decided
all others.

**Fix.** A row that is longer than the header is refused if any cell that nothing validates has a value. A berth's quantity must be empty, `-` or a number. The header is parsed as a CSV
record from the start of each line. Every CR without an LF, outside quotes, ends a line.

**Twins.** `voyage,s1,V1,1,200` has exactly five cells. It is refused as ambiguous if another row is shorter, which shows that the author omits empty cells. JSON Lines took the last of two `quantity` keys, and now refuses them.

**Rejected.** Refusing every row that is longer than the header: a separator after each row is harmless where every cell is validated.

**Cost.** A berth with a quantity such as `n/a` is refused, with its line.

**Tests.** `TestReadAcceptsVariants`, `TestReadNamesLineAndCause`, `TestReadKeepsNumericColumnsAndQuotedLineEnds`.

## A failed attempt for rows of equal length

Commit 65b9b92 refused an unquoted `1,200`, `1234,567` or `1,200 TEU` before an extra column, whatever the rows' lengths. The model-labelled tester of fixes showed that it refused ordinary files (`500,40HC`, `500,"200"`,
`1200,3 March`), and that `1, 200` in rows of unequal length now loaded as 1. It is undone.

## The fix for rows of equal length

The check of lengths stays, and now also matches `1234,567`. In a complete row, two adjacent unquoted numbers are ambiguous if the second has three digits before any fraction. The file is refused
unless some row shows that the second column has numbers: one of another length, a quoted one, a berth's, or one in a row that ends with an empty cell. Without that exception almost every file with a price after the quantity was refused.

**Limit.** Under `quantity,price`, beside the row `5,90`, the row `1,200` loads as 1. Its bytes are those of a correct file that a spreadsheet writes, so no reader can accept that one and refuse this one.

**Cost.** A file whose numbers after the quantity all have three digits is refused until one is quoted. `TestReadKeepsNumericColumnsAndQuotedLineEnds` had such a file, and now has 15 others.

## A unit or an empty cell after the number

The model-labelled tester of these fixes loaded `1,200 TEU` and `1,200,` as 1, both before a column `note`. The first is refused beside a shorter row.

**Fix.** The header is the only further evidence. Before a column named `note`, `comment`, `remark`, `description` or `memo`, both are refused unless another row has an unambiguous amount there.
The unit must be one that a quantity can have, so `5,200 reefers` loads.

**Cost.** A note that is exactly `200` or `200 TEU` needs quotes if the file has no other amount among its notes.

**Other spellings.** Beside a shorter row, the model-labelled operator tester still loaded `1,200TEU`, `1,200€`, `1,200 free slots`, `12,50 EUR` and other spaces. All are now refused (`TestReadRefusesUnitSpellingsBesideShorterRow`).
An unknown unit without a space, or of several words, still loads, because it looks like the voyage number `123E` or the address `120 Harbour Road`.
The model-labelled tester of that fix found that the quoted note `"20 EUR"` was refused too, because this check ignored quotes. Quoting either value now loads the row (same test).
An unquoted `1200,20 EUR` stays refused beside a shorter row: it is also a price with a decimal comma.

**Rejected, by reasoning.** Taking a column for text if other rows have words: numeric columns have `n/a` and `unknown`.

**Still open,** as `grouped-quantity-loads-as-one`, with the expected failure `TestGroupedQuantityLoadsAsOne`. No reader can close it without refusing correct files:

| header after `quantity` | rows | meant |
| --- | --- | --- |
| `plugs,owner` | `5,200,` and `500,n/a,port` | 5 slots and 200 plugs |
| `vessel,owner` | `5,200,` and `500,n/a,port` | 5,200 slots, with the last cell omitted |
| `capacity` | `5,200 TEU` and `500,unknown` | 5 slots of 200 TEU |
| `vessel` | `5,200 TEU` and `500,unknown` | 5,200 slots |

Each pair differs only in the name of a column that the author may choose freely, in any language. The mistake can also be made under the first header, and the files are then equal.
A reader is a function of the bytes, so it gives both the same result, and the first is what a spreadsheet writes.
