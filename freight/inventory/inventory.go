// Package inventory reads and writes freight inventory as CSV or JSON Lines with the fields kind, site,
// id and quantity.
//
// Invariant: [Read] returns every record of a file or none, and each error in the content names its line.
// It accepts a value only if it has one possible meaning.
package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/galloway-freight/fencetx/freight"
)

// MaxLineBytes is the maximum length of a line.
const MaxLineBytes = 64 << 10

// LineError is an error in the content of a file.
type LineError struct {
	// Line counts from 1.
	Line int
	Err  error
}

// Error returns the line number and the cause.
func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Unwrap returns the cause.
func (e *LineError) Unwrap() error { return e.Err }

// row has the fields of one record as text.
type row struct {
	kind, site, id, quantity string
}

// Read returns the records of input, each once, in order. A file that starts with "{" is JSON Lines, and
// any other is CSV. The text is UTF-8, or UTF-16 with a byte order mark. sites are the cluster's sites.
func Read(input io.Reader, sites []string) ([]freight.Item, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), MaxLineBytes)
	start, err := text.Peek(MaxLineBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	readRows := readCSV
	if bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		readRows = readJSONLines
	}
	records := collector{sites: sites, occurrences: map[freight.Item]occurrence{}}
	if err := readRows(text, records.addRow); err != nil {
		return nil, err
	}
	return records.items, nil
}

// lineEndReader converts each CR without an LF, the line end of a spreadsheet's "CSV (Macintosh)" format, to an LF.
type lineEndReader struct {
	text *bufio.Reader
	// With isCSV, text starts at a row, and a CR in a quoted cell stays.
	isCSV, isQuoted bool
}

func (r *lineEndReader) Read(buffer []byte) (int, error) {
	length, err := r.text.Read(buffer)
	for index, character := range buffer[:length] {
		r.isQuoted = r.isQuoted != (r.isCSV && character == '"')
		if character != '\r' || r.isQuoted {
			continue
		}
		rest := buffer[index+1 : length]
		if len(rest) == 0 && err == nil {
			rest, err = r.text.Peek(1)
		}
		if len(rest) == 0 || rest[0] != '\n' {
			buffer[index] = '\n'
		}
	}
	return length, err
}

// collector turns rows into items.
type collector struct {
	sites []string
	items []freight.Item
	// occurrences is keyed by items without their quantity.
	occurrences map[freight.Item]occurrence
}

type occurrence struct {
	line     int
	quantity int64
}

func (c *collector) addRow(line int, fields row) error {
	item, err := c.parseItem(fields)
	if err != nil {
		return &LineError{line, err}
	}
	record := freight.Item{Kind: item.Kind, Site: item.Site, ID: freight.NormalizeID(item.ID)}
	first, isRepeated := c.occurrences[record]
	if !isRepeated {
		c.occurrences[record] = occurrence{line, item.Quantity}
		c.items = append(c.items, item)
	} else if first.quantity != item.Quantity {
		return &LineError{line, fmt.Errorf("%s %q at site %q has quantity %d, but quantity %d on line %d",
			item.Kind, item.ID, item.Site, item.Quantity, first.quantity, first.line)}
	}
	return nil
}

func (c *collector) parseItem(fields row) (item freight.Item, err error) {
	if item.Kind, err = freight.ParseKind(strings.ToLower(strings.TrimSpace(fields.kind))); err != nil {
		return item, err
	}
	if item.Site, err = findSite(c.sites, strings.TrimSpace(fields.site)); err != nil {
		return item, err
	}
	item.ID = strings.Clone(strings.TrimSpace(fields.id)) // The field shares the memory of its whole line.
	text := strings.TrimSpace(fields.quantity)
	quantity, err := parseQuantity(text)
	switch {
	case item.Kind != freight.KindBerth:
		item.Quantity = quantity
		return item, cmp.Or(err, item.Validate())
	case err != nil && text != "" && text != "-":
		return item, fmt.Errorf("quantity %.64q of a berth is not a number; leave it empty, and quote an id that contains the separator", text)
	default:
		return item, item.Validate()
	}
}

// UnknownSiteError reports an item whose site is not among those passed to Read.
type UnknownSiteError struct{ Site string }

func (e *UnknownSiteError) Error() string {
	return fmt.Sprintf("site %.64q is not a site of this cluster", e.Site)
}

// findSite returns the site that equals name, or the only one that differs from it in letter case.
func findSite(sites []string, name string) (string, error) {
	if index := slices.Index(sites, name); index >= 0 {
		return sites[index], nil
	}
	isMatch := func(site string) bool { return strings.EqualFold(site, name) }
	if index := slices.IndexFunc(sites, isMatch); index >= 0 && !slices.ContainsFunc(sites[index+1:], isMatch) {
		return sites[index], nil
	}
	return "", &UnknownSiteError{Site: name}
}

// zeroFraction matches what a spreadsheet appends to an integer. Three zeros could be a digit group.
var zeroFraction = regexp.MustCompile(`[.,]00?$`)

func parseQuantity(text string) (int64, error) {
	if text == "" {
		return 0, errors.New("quantity is missing; only a berth needs none")
	}
	quantity, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		quantity, err = strconv.ParseInt(zeroFraction.ReplaceAllString(text, ""), 10, 64)
	}
	if err != nil {
		return 0, fmt.Errorf("quantity %.64q is not a 64-bit integer; write only digits, with no separator, fraction or unit", text)
	}
	return quantity, nil
}
