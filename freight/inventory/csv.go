package inventory

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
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
}

func readCSV(text *bufio.Reader, addRow func(line int, fields row) error) error {
	columns, err := findHeader(text)
	if err != nil {
		return err
	}
	var source bytes.Buffer
	reader, titleLineCount := newCSVReader(text, columns.separator, &source), columns.line-1
	splits := splitQuantityCheck{columns: columns}
	for isHeader := true; ; isHeader = false {
		offset := reader.InputOffset()
		cells, err := reader.Read()
		rowSource := source.Next(int(reader.InputOffset() - offset))
		if err == io.EOF {
			return nil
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
		if err := addRow(line, fields); err != nil {
			return err
		}
		if err := splits.checkRow(line, cells, reader, rowSource); err != nil {
			return err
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
			columns := header{separator, line, len(names), len(cells), slices.Index(names, "kind"), slices.Index(names, "site"),
				slices.Index(names, "id"), slices.Index(names, "quantity")}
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
	return header{}, &LineError{1,
		fmt.Errorf("expected a JSON object on each line, or a CSV header with the columns kind, site, id and quantity in the first %d lines", maxHeaderLine)}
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
