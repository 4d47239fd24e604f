# One refusal for an unquoted digit group

**Problem.** `load` stored 1 for an unquoted `1,200` before an extra column. [Four patches](bug-37-load-misreads-files.md) had added
lists of units, currencies and column names, and evidence from other rows. Three files of the expected-failure test still loaded a 1.
That entry shows why: a correct file and a mistaken one can have the same bytes.

| option | wrong loads of those 3 files | cost |
| --- | --- | --- |
| Keep guessing | 3 | Six patterns and two checks |
| Refuse every column after an unquoted quantity (not built) | 0 | Refuses `5,Aurora`, which has one reading. |
| Refuse any digit after the comma (not built) | 0 | Refuses `5,40` and `5,2027-03-01`, which are no valid quantity. |
| **Refuse a row that is valid under both readings** | 0 | A spreadsheet's `quantity,price` with `5,200` is refused. |

The last rule reads one row, and no name or unit. 8 correct files of the tests, which the guesses accepted, are now refused with a
message that gives three remedies. The earlier refusal of `12,50` in a file with omitted cells stays, without its list of currencies.

A first version exempted `1, 200`, and rows whose last column is `id` or whose `kind` follows the quantity, where the second reading seemed invalid.
An author can also omit a cell in the middle of a row, so `quantity,note,id` with `1,200,V1` loaded a 1. The rule now ignores the order of the columns and spaces.
