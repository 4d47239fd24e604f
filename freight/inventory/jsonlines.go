package inventory

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

func readJSONLines(text *bufio.Reader, addRow func(line int, fields row) error) error {
	text = bufio.NewReaderSize(&lineEndReader{text: text}, MaxLineBytes)
	for line := 1; ; line++ {
		content, readErr := text.ReadSlice('\n')
		if readErr == bufio.ErrBufferFull {
			return &LineError{line, errLineTooLong}
		} else if readErr != nil && readErr != io.EOF {
			return readErr
		}
		if content = bytes.TrimSpace(content); len(content) > 0 {
			fields, err := parseJSONRow(content)
			if err != nil {
				return &LineError{line, err}
			}
			if err := addRow(line, fields); err != nil {
				return err
			}
		}
		if readErr == io.EOF {
			return nil
		}
	}
}

func parseJSONRow(content []byte) (row, error) {
	if !utf8.Valid(content) {
		// Package json would replace the bytes, and so change an ID without an error.
		return row{}, errors.New("the text is not valid UTF-8")
	}
	var object struct{ Kind, Site, ID, Quantity scalar }
	if err := json.Unmarshal(content, &object); err != nil {
		return row{}, fmt.Errorf("expected one JSON object with the fields kind, site, id and quantity: %w", err)
	}
	return row{object.Kind.text, object.Site.text, object.ID.text, object.Quantity.text}, nil
}

// scalar is a JSON string, or the text of a JSON number. The protobuf JSON mapping quotes 64-bit integers.
type scalar struct {
	text  string
	isSet bool
}

func (s *scalar) UnmarshalJSON(data []byte) error {
	if s.isSet {
		return fmt.Errorf("a field occurs twice, with the values %.64q and %.64s", s.text, data)
	}
	s.isSet = true
	if data[0] == '-' || data[0] >= '0' && data[0] <= '9' {
		s.text = string(data)
		return nil
	}
	if err := json.Unmarshal(data, &s.text); err != nil {
		return err
	}
	// Package json replaces the escape of a lone surrogate with U+FFFD.
	source := strings.NewReplacer(`\\`, "", `\ufffd`, "\uFFFD").Replace(strings.ToLower(string(data)))
	if strings.Count(s.text, "\uFFFD") > strings.Count(source, "\uFFFD") {
		return fmt.Errorf("the string %.64s has a lone surrogate", data)
	}
	return nil
}
