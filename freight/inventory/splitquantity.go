package inventory

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"regexp"
)

const spacedComma = `[\pZ\t]*,[\pZ\t]*`

// Both patterns match a row's source text from its quantity on, so a quote around either cell prevents a match.
var (
	// groupedNumber matches an integer with digit groups, such as 1,200 or 1,20,000, also with spaces around a comma.
	groupedNumber = regexp.MustCompile(
		`^\pZ*(\+?0*[1-9][0-9]*(` + spacedComma + `[0-9]{2})*` + spacedComma + `[0-9]{3})([^0-9]|$)`)
	// malformedNumber also matches a decimal comma, such as 12,50.
	malformedNumber = regexp.MustCompile(`^\pZ*(\+?[0-9]+` + spacedComma + `[0-9]{1,3})([^0-9]|$)`)
)

// splitQuantityCheck refuses a row in which an unquoted comma may belong to the quantity. The row's length cannot
// decide that, because its author may have omitted an empty last cell. A groupedNumber is therefore always ambiguous.
// A malformedNumber is no valid quantity, so it is two values unless the file has a row that omits a cell.
type splitQuantityCheck struct {
	columns      header
	hasShortRow  bool
	malformedErr error
}

// checkRow checks the row that reader has just returned as cells, and whose text is rowSource.
func (c *splitQuantityCheck) checkRow(line int, cells []string, reader *csv.Reader, rowSource []byte) error {
	if c.columns.separator != ',' || c.columns.quantityColumn < 0 {
		return nil
	}
	c.hasShortRow = c.hasShortRow || len(cells) < c.columns.cellCount
	if c.columns.quantityColumn+1 < len(cells) && !c.columns.isBerth(cells) {
		source := getCellSource(reader, rowSource, c.columns.quantityColumn)
		if match := groupedNumber.FindSubmatch(source); match != nil {
			return newSplitQuantityError(line, match[1])
		}
		if match := malformedNumber.FindSubmatch(source); match != nil && c.malformedErr == nil {
			c.malformedErr = newSplitQuantityError(line, match[1])
		}
	}
	if c.hasShortRow {
		return c.malformedErr
	}
	return nil
}

// getCellSource returns the text, with its quotes, from a cell of reader's last row to the end of the line.
func getCellSource(reader *csv.Reader, rowSource []byte, column int) []byte {
	firstLine, _ := reader.FieldPos(0)
	line, position := reader.FieldPos(column)
	return bytes.Split(bytes.TrimLeft(rowSource, "\r\n"), []byte("\n"))[line-firstLine][position-1:]
}

func newSplitQuantityError(line int, text []byte) error {
	return &LineError{line, fmt.Errorf("%.64q may be one quantity or two values; for one, write only digits; for two, "+
		"make the quantity the last column, separate the columns with semicolons, or quote either value", text)}
}
