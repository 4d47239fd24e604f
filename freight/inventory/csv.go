package inventory

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxHeaderLine bounds the title rows above the header.
const maxHeaderLine = 100

var errLineTooLong = fmt.Errorf("the line is longer than %d bytes", MaxLineBytes)

// header has the separator of a CSV file and the index of each field's column. quantityColumn may be -1.
type header struct {
	separator                                        rune
	columnCount                                      int
	kindColumn, siteColumn, idColumn, quantityColumn int
}

func readCSV(text *bufio.Reader, addRow func(line int, fields row) error) error {
	columns, headerLine, err := findHeader(text)
	if err != nil {
		return err
	}
	reader := newCSVReader(text, columns.separator)
	for {
		cells, err := reader.Read()
		if err == io.EOF {
			return nil
		} else if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			return &LineError{headerLine + parseErr.StartLine, parseErr.Err}
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		line += headerLine
		cells = trimEmptyCells(cells)
		if len(cells) == 0 {
			continue
		}
		if len(cells) > columns.columnCount {
			// An unquoted 1,000 would otherwise load as 1.
			return &LineError{line, fmt.Errorf("the row has %d values, but the header on line %d has %d", len(cells), headerLine, columns.columnCount)}
		}
		fields := row{getCell(cells, columns.kindColumn), unescapeCell(getCell(cells, columns.siteColumn)),
			unescapeCell(getCell(cells, columns.idColumn)), getCell(cells, columns.quantityColumn)}
		if err := addRow(line, fields); err != nil {
			return err
		}
	}
}

// findHeader consumes text up to the first line that names the columns kind, site and id.
func findHeader(text *bufio.Reader) (columns header, line int, err error) {
	for line = 1; line <= maxHeaderLine && err == nil; line++ {
		var content []byte
		if content, err = text.ReadSlice('\n'); err == bufio.ErrBufferFull {
			return header{}, 0, &LineError{line, errLineTooLong}
		} else if err != nil && err != io.EOF {
			return header{}, 0, err
		}
		for _, separator := range ",;\t|" {
			// A title row need not be valid CSV, so an error only means that this is not the header.
			names, _ := newCSVReader(strings.NewReader(string(content)), separator).Read()
			names = trimEmptyCells(names)
			for index, name := range names {
				names[index] = strings.ToLower(strings.TrimSpace(name))
			}
			columns = header{separator, len(names), slices.Index(names, "kind"), slices.Index(names, "site"), slices.Index(names, "id"), slices.Index(names, "quantity")}
			if min(columns.kindColumn, columns.siteColumn, columns.idColumn) >= 0 {
				return columns, line, checkColumns(line, names, columns)
			}
		}
	}
	return header{}, 0, &LineError{1, fmt.Errorf("expected a JSON object on each line, or a CSV header with the columns kind, site, id and quantity in the first %d lines", maxHeaderLine)}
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

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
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
