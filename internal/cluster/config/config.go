// Package config reads and writes the two TOML files of a deployment: one cluster file that all nodes
// share, and one file for each node.
//
// Invariant: a value returned by LoadNode or LoadCluster is valid, has its defaults filled in, and
// holds only absolute paths. Callers treat it as immutable, apart from Node.Live.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/pelletier/go-toml/v2"
)

// Duration is a non-negative time.Duration that a file writes as text, such as "500ms". It is a struct
// so that the decoder refuses a number without a unit.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(strings.TrimSpace(string(text)))
	if err != nil || value < 0 {
		return fmt.Errorf("%q is not a non-negative duration with a unit, such as \"500ms\"", text)
	}
	d.Duration = value
	return nil
}

// RoundTripRange places sites on a ring: the round trip grows linearly from Nearest, between
// neighbours, to Farthest, between opposite sites. Its text form is "10ms-80ms", or "20ms" if both are equal.
type RoundTripRange struct{ Nearest, Farthest time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (r RoundTripRange) MarshalText() ([]byte, error) {
	if r.Nearest == r.Farthest {
		return []byte(r.Nearest.String()), nil
	}
	return fmt.Appendf(nil, "%s-%s", r.Nearest, r.Farthest), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *RoundTripRange) UnmarshalText(text []byte) error {
	nearestText, farthestText, isRange := bytes.Cut(text, []byte("-"))
	if !isRange {
		farthestText = nearestText
	}
	var nearest, farthest Duration
	if nearest.UnmarshalText(nearestText) != nil || farthest.UnmarshalText(farthestText) != nil || nearest.Duration > farthest.Duration {
		return fmt.Errorf("round trip %q is neither a duration, such as \"20ms\", nor an ascending range, such as \"10ms-80ms\"", text)
	}
	*r = RoundTripRange{Nearest: nearest.Duration, Farthest: farthest.Duration}
	return nil
}

// DecodeFile decodes the TOML file at path into target. A decoding error starts with "path:line:column".
func DecodeFile(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	return decodeText(path, content, target)
}

// ApplyText sets the fields that text, in the syntax of a node file's tuning table, names.
func (t *Tuning) ApplyText(text string) error { return decodeText("tuning", []byte(text), t) }

// decodeText names path in its errors.
func decodeText(path string, content []byte, target any) error {
	// Windows editors write a byte order mark, which TOML does not allow.
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var keyErrors []error
		for _, keyError := range unknown.Errors {
			line, column := keyError.Position()
			keyErrors = append(keyErrors, fmt.Errorf("%s:%d:%d: unknown key %q", path, line, column, strings.Join(keyError.Key(), ".")))
		}
		return errors.Join(keyErrors...)
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		if character := getCharacter(content, line, column); character >= utf8.RuneSelf {
			// The decoder's message names only the character's first byte.
			return fmt.Errorf("%s:%d:%d: unexpected character %#U; expected UTF-8 text with ASCII spaces and quotation marks", path, line, column, character)
		}
		return fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// getCharacter returns the character at a line and byte column, both from 1, or 0 if there is none.
func getCharacter(content []byte, line, column int) (character rune) {
	if lines := bytes.Split(content, []byte("\n")); line >= 1 && line <= len(lines) && column >= 1 && column <= len(lines[line-1]) {
		character, _ = utf8.DecodeRune(lines[line-1][column-1:])
	}
	return character
}

// WriteFile writes file to path as TOML, atomically and durably.
func WriteFile[File any](path string, file *File) error {
	content, err := toml.Marshal(file)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durablefile.ReplaceContent(path, 0o644, content)
}
