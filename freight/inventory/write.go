package inventory

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/galloway-freight/fencetx/freight"
)

// textMarker precedes a CSV cell that a spreadsheet could read as a formula or a number.
const textMarker = "'"

func needsMarker(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return text != "" && !unicode.IsLetter(first)
}

// EscapeCell returns the CSV cell for text: with an apostrophe in front, unless it starts with a letter.
func EscapeCell(text string) string {
	if needsMarker(text) {
		return textMarker + text
	}
	return text
}

// unescapeCell is the inverse of EscapeCell. An apostrophe before a letter is part of the text.
func unescapeCell(cell string) string {
	if text, isFound := strings.CutPrefix(strings.TrimSpace(cell), textMarker); isFound && needsMarker(text) {
		return text
	}
	return cell
}

// IsPreserved reports whether Read returns id unchanged. It removes the white space around an ID.
func IsPreserved(id string) bool { return id == strings.TrimSpace(id) }

// WriteCSV writes a header and items in a form that Read accepts. It stops at the first error of items.
func WriteCSV(output io.Writer, items iter.Seq2[freight.Item, error]) error {
	writer := csv.NewWriter(output)
	if err := writer.Write([]string{"kind", "site", "id", "quantity"}); err != nil {
		return err
	}
	for item, err := range items {
		if err == nil && strings.Contains(item.ID, "\r\n") {
			err = fmt.Errorf("id %q contains CRLF, which a CSV reader changes; use JSON Lines", item.ID)
		}
		if err == nil {
			err = writer.Write([]string{item.Kind.String(), EscapeCell(item.Site), EscapeCell(item.ID), formatQuantity(item)})
		}
		if err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

// WriteJSONLines is WriteCSV for JSON Lines.
func WriteJSONLines(output io.Writer, items iter.Seq2[freight.Item, error]) error {
	type object struct {
		Kind     string      `json:"kind"`
		Site     string      `json:"site"`
		ID       string      `json:"id"`
		Quantity json.Number `json:"quantity,omitempty"`
	}
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for item, err := range items {
		if err == nil {
			err = encoder.Encode(object{item.Kind.String(), item.Site, item.ID, json.Number(formatQuantity(item))})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func formatQuantity(item freight.Item) string {
	if item.Kind == freight.KindBerth {
		return ""
	}
	return strconv.FormatInt(item.Quantity, 10)
}
