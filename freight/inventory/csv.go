package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/freight"
)

// maxHeaderLine bounds the title rows above the header.
const maxHeaderLine = 100

var errLineTooLong = fmt.Errorf("the line is longer than %d bytes", MaxLineBytes)

// header has the separator of a CSV file and the index of each field's column. quantityColumn may be -1.
type header struct {
	separator rune
	// cellCount includes the empty cells at the end, and columnCount does not.
	line, columnCount, cellCount                     int
	kindColumn, siteColumn, idColumn, quantityColumn int
	// hasTextAfterQuantity reports that the name of the column after the quantity matches textColumnName.
	hasTextAfterQuantity bool
}

func readCSV(text *bufio.Reader, addRow func(line int, fields row) error) error {
	columns, err := findHeader(text)
	if err != nil {
		return err
	}
	var source bytes.Buffer
	reader, titleLineCount := newCSVReader(text, columns.separator, &source), columns.line-1
	var groups digitGroupCheck
	var nextColumn nextColumnCheck
	for isHeader := true; ; isHeader = false {
		offset := reader.InputOffset()
		cells, err := reader.Read()
		rowSource := source.Next(int(reader.InputOffset() - offset))
		if err == io.EOF {
			return nextColumn.getError()
		} else if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			return &LineError{titleLineCount + parseErr.StartLine, parseErr.Err}
		} else if err != nil {
			return err
		}
		if isHeader || len(trimEmptyCells(cells)) == 0 {
			continue
		}
		line, _ := reader.FieldPos(0)
		line += titleLineCount
		if len(trimEmptyCells(cells)) > columns.columnCount || len(cells) > columns.cellCount && columns.hasIgnoredValue(cells) {
			// An unquoted 1,000 would otherwise load as 1.
			return &LineError{line, fmt.Errorf("the row has %d values, but the header on line %d has %d; quote a value that contains %q",
				len(cells), columns.line, columns.columnCount, columns.separator)}
		}
		fields := row{getCell(cells, columns.kindColumn), unescapeCell(getCell(cells, columns.siteColumn)),
			unescapeCell(getCell(cells, columns.idColumn)), getCell(cells, columns.quantityColumn)}
		isQuoted := func(column int) bool { return bytes.HasPrefix(getCellSource(reader, rowSource, column), []byte(`"`)) }
		if err := cmp.Or(addRow(line, fields), groups.checkRow(columns, line, cells, isQuoted)); err != nil {
			return err
		}
		if columns.canSplitQuantity() && columns.quantityColumn+1 < len(cells) {
			nextColumn.addRow(columns, line, cells, getCellSource(reader, rowSource, columns.quantityColumn))
		}
	}
}

func (h header) isBerth(cells []string) bool {
	return strings.EqualFold(strings.TrimSpace(getCell(cells, h.kindColumn)), freight.KindBerth.String())
}

// hasIgnoredValue reports whether an unquoted separator could have moved a part of a field to a cell that nothing validates.
func (h header) hasIgnoredValue(cells []string) bool {
	used := []int{h.kindColumn, h.siteColumn, h.idColumn}
	if !h.isBerth(cells) {
		used = append(used, h.quantityColumn)
	}
	for column, cell := range cells {
		if !slices.Contains(used, column) && strings.TrimSpace(cell) != "" {
			return true
		}
	}
	return false
}

// digitGroupCheck finds an unquoted 1,200 before a further column. In a file whose rows omit their empty last cells, the
// length of its row does not show it.
type digitGroupCheck struct {
	// shortestCount is the least number of cells of a row, and groupedCount the greatest of a row with such digits.
	shortestCount, groupedCount int
	groupedErr                  error
}

// groupedDigits matches a digit group with any fraction and unit, or a decimal comma with any currency.
var groupedDigits = regexp.MustCompile(`^\+?[0-9]+,([0-9]{3}(\.[0-9]*)?(\pZ+\PZ+)?` + optionalUnit + `|[0-9]{1,2}(?i:\pZ*(` + currencies + `))?)$`)

func (c *digitGroupCheck) checkRow(columns header, line int, cells []string, isQuoted func(column int) bool) error {
	if columns.separator != ',' || columns.quantityColumn < 0 {
		return nil
	}
	c.shortestCount = min(cmp.Or(c.shortestCount, len(cells)), len(cells))
	if next := getCell(cells, columns.quantityColumn+1); next != "" && len(cells) > c.groupedCount {
		text := cells[columns.quantityColumn] + "," + strings.TrimSpace(next)
		if groupedDigits.MatchString(text) && !isQuoted(columns.quantityColumn) && !isQuoted(columns.quantityColumn+1) {
			c.groupedCount, c.groupedErr = len(cells), &LineError{line, fmt.Errorf("%q may be one quantity or two values, because the rows differ in length; "+
				"write only digits in a quantity, quote the value after it, or give every row as many values as the header", text)}
		}
	}
	if max(c.groupedCount, columns.columnCount) > c.shortestCount {
		return c.groupedErr
	}
	return nil
}

// canSplitQuantity reports whether a row with an unquoted comma in its quantity could pass for a valid one.
func (h header) canSplitQuantity() bool {
	return h.separator == ',' && h.quantityColumn > max(h.kindColumn, h.siteColumn) && h.idColumn != h.columnCount-1
}

// getCellSource returns the text, with its quotes, from a cell of reader's last row to the end of the line.
func getCellSource(reader *csv.Reader, rowSource []byte, column int) []byte {
	firstLine, _ := reader.FieldPos(0)
	line, position := reader.FieldPos(column)
	return bytes.Split(bytes.TrimLeft(rowSource, "\r\n"), []byte("\n"))[line-firstLine][position-1:]
}

// nextColumnCheck finds an unquoted 1,200 in a row that has the header's length. That counts as two values only if
// another row shows that the column after the quantity has numbers.
type nextColumnCheck struct {
	hasNumber  bool
	groupedErr error
	// hasAmount and amountErr are the same for a column of free text, where a unit or empty cells may follow the number.
	hasAmount bool
	amountErr error
}

// optionalUnit matches a unit that a quantity can have. With any other word, as in "200 reefers", the cell is a note.
const optionalUnit = `(?i:\pZ*(teus?|feus?|slots|containers|units|cents|` + currencies + `))?`

const currencies = `usd|eur|gbp|\p{Sc}`

var (
	groupedNumber  = regexp.MustCompile(`^\+?[1-9][0-9]*,[0-9]{3}(\.[0-9]*)?$`)
	plainNumber    = regexp.MustCompile(`^[0-9]+(\.[0-9]*)?$`)
	groupedAmount  = regexp.MustCompile(`^\+?[1-9][0-9]{0,2},[0-9]{3}(\.[0-9]*)?` + optionalUnit + `$`)
	plainAmount    = regexp.MustCompile(`^[0-9]+(\.[0-9]*)?` + optionalUnit + `$`)
	textColumnName = regexp.MustCompile(`^(note|comment|remark|description|memo)s?\s*(\(.*\))?$`)
)

func (c *nextColumnCheck) addRow(columns header, line int, cells []string, quantitySource []byte) {
	next := strings.TrimSpace(cells[columns.quantityColumn+1])
	text := cells[columns.quantityColumn] + "," + next
	// A row that ends with an empty cell has omitted none, and a berth has no quantity.
	isAmbiguous := len(trimEmptyCells(cells)) == columns.columnCount && !columns.isBerth(cells) &&
		groupedNumber.MatchString(text) && bytes.HasPrefix(quantitySource, []byte(text))
	if !isAmbiguous {
		c.hasNumber = c.hasNumber || plainNumber.MatchString(next)
	} else if c.groupedErr == nil {
		c.groupedErr = newGroupedError(line, text)
	}
	if !columns.hasTextAfterQuantity {
		return
	}
	if columns.isBerth(cells) || !groupedAmount.MatchString(text) || !bytes.HasPrefix(quantitySource, []byte(text)) {
		c.hasAmount = c.hasAmount || plainAmount.MatchString(next)
	} else if c.amountErr == nil {
		c.amountErr = newGroupedError(line, text)
	}
}

func newGroupedError(line int, text string) error {
	return &LineError{line, fmt.Errorf("%.64q may be one quantity or two values; for one, write only digits; "+
		"for two, quote either value in this row, or make the quantity the last column", text)}
}

func (c *nextColumnCheck) getError() error {
	switch {
	case !c.hasNumber && c.groupedErr != nil:
		return c.groupedErr
	case !c.hasAmount:
		return c.amountErr
	default:
		return nil
	}
}

// findHeader consumes the lines before the first row that names the columns kind, site and id.
func findHeader(text *bufio.Reader) (header, error) {
	for line := 1; line <= maxHeaderLine; line++ {
		content, err := text.Peek(MaxLineBytes)
		if err != nil && err != io.EOF {
			return header{}, err
		}
		end := bytes.IndexAny(content, "\r\n")
		if end < 0 && err == nil {
			return header{}, &LineError{line, errLineTooLong}
		}
		for _, separator := range ",;\t|" {
			// A title row need not be valid CSV, so an error only means that this is not the header.
			cells, _ := newCSVReader(bufio.NewReader(bytes.NewReader(content)), separator, io.Discard).Read()
			names := trimEmptyCells(cells)
			for index, name := range names {
				names[index] = strings.ToLower(strings.TrimSpace(name))
			}
			quantityColumn := slices.Index(names, "quantity")
			columns := header{separator, line, len(names), len(cells), slices.Index(names, "kind"), slices.Index(names, "site"),
				slices.Index(names, "id"), quantityColumn, textColumnName.MatchString(getCell(names, quantityColumn+1))}
			if end != 0 && min(columns.kindColumn, columns.siteColumn, columns.idColumn) >= 0 {
				return columns, checkColumns(line, names, columns)
			}
		}
		if bytes.HasPrefix(content[max(end, 0):], []byte("\r\n")) {
			end++
		}
		if _, err := text.Discard(end + 1); err != nil || end < 0 {
			break
		}
	}
	return header{}, &LineError{1, fmt.Errorf("expected a JSON object on each line, or a CSV header with the columns kind, site, id and quantity in the first %d lines", maxHeaderLine)}
}

func checkColumns(line int, names []string, columns header) error {
	// A bookings export has the same four columns, and its quantities are what each booking took.
	if slices.Contains(names, "booking_id") {
		return &LineError{line, errors.New(`the header has the column "booking_id", so the file has bookings and no inventory; backup and restore move bookings`)}
	}
	for _, index := range []int{columns.kindColumn, columns.siteColumn, columns.idColumn, columns.quantityColumn} {
		if index >= 0 && slices.Contains(names[index+1:], names[index]) {
			return &LineError{line, fmt.Errorf("the header has the column %q twice", names[index])}
		}
	}
	return nil
}

// newCSVReader copies to source the bytes that the reader's offsets count.
func newCSVReader(text *bufio.Reader, separator rune, source io.Writer) *csv.Reader {
	reader := csv.NewReader(io.TeeReader(&lineEndReader{text: text, isCSV: true}, source))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	// With tabs, trimming would swallow the separator after an empty cell.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// trimEmptyCells removes the blank cells at the end of a row.
func trimEmptyCells(cells []string) []string {
	for len(cells) > 0 && strings.TrimSpace(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

func getCell(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return cells[column]
}
