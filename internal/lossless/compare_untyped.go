package lossless

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
)

// compareUntyped compares the content of an empty interface with the tree that encoding/json has decoded for it. The Go
// types differ: a number arrives as a float64, a list as a []any, and a struct or a map as a map[string]any.
func (c *comparer) compareUntyped(sent reflect.Value, received any) error {
	for (sent.Kind() == reflect.Pointer || sent.Kind() == reflect.Interface) && !sent.IsNil() {
		sent = sent.Elem()
	}
	if sent.IsValid() && sent.Type() == reflect.TypeFor[json.RawMessage]() && !sent.IsNil() {
		tree, isValid := parseTree(sent.Bytes())
		if !isValid {
			return &fieldError{problem: "has JSON text that is not valid UTF-8"}
		}
		return c.compareUntyped(reflect.ValueOf(tree), received)
	}
	kind := sent.Kind()
	if kind == reflect.Struct && getTypeInfo(sent.Type()).hasMarshaler {
		return &fieldError{problem: fmt.Sprintf("has a %s in an interface, which would receive its encoding", sent.Type())}
	}
	isEqual := false
	switch tree := received.(type) {
	case nil:
		isEqual = kind == reflect.Invalid || isNilable(kind) && sent.IsNil()
	case bool:
		isEqual = kind == reflect.Bool && sent.Bool() == tree
	case string:
		isEqual = kind == reflect.String && sent.String() == tree
	case float64:
		if sent.CanInt() && (sent.Int() > maxExactInteger || sent.Int() < -maxExactInteger) || sent.CanUint() && sent.Uint() > maxExactInteger {
			return newLargeIntegerError(sent)
		}
		isEqual = isEqualNumber(sent, tree)
	case []any:
		if kind == reflect.Slice || kind == reflect.Array {
			return c.compareUntypedList(sent, tree)
		}
	case map[string]any:
		if kind == reflect.Map {
			return c.compareUntypedMap(sent, tree)
		}
		if kind == reflect.Struct {
			return c.compareUntypedStruct(getAddress(sent).Elem(), tree)
		}
	}
	if isEqual {
		return nil
	}
	return newChangeError(sent, reflect.ValueOf(received))
}

func isEqualNumber(sent reflect.Value, received float64) bool {
	switch {
	case sent.CanInt():
		return float64(sent.Int()) == received
	case sent.CanUint():
		return float64(sent.Uint()) == received
	case sent.Kind() == reflect.Float32:
		return float32(sent.Float()) == float32(received)
	case sent.CanFloat():
		return sent.Float() == received
	case !sent.IsValid() || sent.Type() != reflect.TypeFor[json.Number]():
		return false
	}
	exact, isValid := new(big.Rat).SetString(sent.String())
	shortest, _ := new(big.Rat).SetString(strconv.FormatFloat(received, 'g', -1, 64)) // JSON has only finite numbers.
	return isValid && exact.Cmp(shortest) == 0
}

func (c *comparer) compareUntypedList(sent reflect.Value, received []any) error {
	if sent.Len() != len(received) {
		return newLengthError(sent, reflect.ValueOf(received))
	}
	for index, element := range received {
		if err := c.compareUntyped(sent.Index(index), element); err != nil {
			return prependPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	return nil
}

func (c *comparer) compareUntypedMap(sent reflect.Value, received map[string]any) error {
	if sent.Len() != len(received) {
		return newLengthError(sent, reflect.ValueOf(received))
	}
	for key, element := range sent.Seq2() {
		name := key.String()
		if key.CanInt() {
			name = strconv.FormatInt(key.Int(), 10)
		} else if key.CanUint() {
			name = strconv.FormatUint(key.Uint(), 10)
		}
		member, exists := received[name]
		if !exists {
			return newKeyError(sent, key)
		}
		if err := c.compareUntyped(element, member); err != nil {
			return prependPath(formatIndex(sent, key), err)
		}
	}
	return nil
}

// compareUntypedStruct takes an addressable value. A field without a member must be zero or empty.
func (c *comparer) compareUntypedStruct(sent reflect.Value, received map[string]any) error {
	for _, field := range getTypeInfo(sent.Type()).fields {
		value, err := sent.FieldByIndexErr(field.Index)
		if err != nil {
			continue // The field belongs to an embedded pointer that is nil.
		}
		value = getAddress(value).Elem()
		switch member, exists := received[field.memberName]; {
		case field.omission != "" && !value.IsZero():
			err = &fieldError{problem: field.describeOmission()}
		case field.omission == "" && exists:
			err = c.compareUntyped(value, member)
		default:
			err = c.compareValues(value, reflect.Zero(field.Type))
		}
		if err != nil {
			return prependPath("."+field.Name, err)
		}
	}
	return nil
}
