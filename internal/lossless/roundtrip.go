package lossless

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
)

// The sender has no list of the types that an encoding changes. It decodes what it has encoded, and compares.

// AddRoundTripCheck returns a function that calls encode, and fails unless decode restores the value from the result.
func AddRoundTripCheck[T any](encode func([]byte, *T) ([]byte, error), decode func([]byte, *T) error) func([]byte, *T) ([]byte, error) {
	// The protobuf encoding keeps every unexported field of a generated message.
	isMessage := getTypeInfo(dereferenceType(reflect.TypeFor[T]())).isMessage
	return func(buffer []byte, value *T) ([]byte, error) {
		sent, received, data := reflect.ValueOf(value).Elem(), new(T), buffer
		err := callRecovering(func() (err error) {
			data, err = encode(buffer, value)
			return err
		})
		if err != nil {
			return buffer, cmp.Or(findNilEmbedded(reflect.Indirect(sent)), err)
		}
		decodeErr := callRecovering(func() error { return decode(data[len(buffer):], received) })
		c := comparer{isInMessage: isMessage, isInOwnEncoding: true}
		if err := addDecodeError(c.compareRoot(sent, reflect.ValueOf(received).Elem()), decodeErr); err != nil {
			return buffer, err
		}
		return data, nil
	}
}

// addDecodeError joins the first difference with the decoding error that may have caused it. Either may be nil.
func addDecodeError(difference, decodeErr error) error {
	switch {
	case decodeErr == nil:
		return difference
	case difference == nil:
		return &fieldError{problem: fmt.Sprintf("cannot be decoded: %.512v", decodeErr)}
	}
	if failure, isFieldError := errors.AsType[*fieldError](difference); isFieldError {
		failure.problem += fmt.Sprintf(" (decoding fails: %.512v)", decodeErr)
	}
	return difference
}

// checkJSONRoundTrip fails unless data, the result of json.Marshal for sent, decodes to sent. It returns data with the
// original bytes of each json.RawMessage, which json.Marshal compacts and escapes.
func checkJSONRoundTrip(data []byte, sent reflect.Value) ([]byte, error) {
	c := comparer{collectsRawTexts: true}
	err := c.compareDecoded(data, sent)
	if err != nil || len(c.rawTexts) == 0 {
		return data, err
	}
	// The second comparison finds any replacement that has hit another value.
	data = []byte(strings.NewReplacer(c.rawTexts...).Replace(string(data)))
	return data, new(comparer).compareDecoded(data, sent)
}

func (c *comparer) compareDecoded(data []byte, sent reflect.Value) error {
	received := reflect.New(sent.Type())
	decodeErr := callRecovering(func() error { return json.Unmarshal(data, received.Interface()) })
	difference := c.compareRoot(sent, received.Elem())
	if difference == nil {
		return nil
	}
	// An output may be meant for other languages only. If a Go receiver refuses it, none gets a changed value.
	if callRecovering(func() error { return unmarshalGeneral(data, reflect.New(sent.Type()).Interface()) }) == nil {
		return difference
	}
	*c = comparer{collectsRawTexts: c.collectsRawTexts, skipsEncodeOnly: true}
	if difference = c.compareRoot(sent, received.Elem()); difference == nil {
		return nil
	}
	return addDecodeError(difference, decodeErr)
}
