package protocol

import (
	"context"
	"net/url"
	"strings"
)

// A principal is NAME, NAME#FINGERPRINT or NAME#FINGERPRINT?ATTRIBUTES. The name and the attributes are URL-encoded.
// In a Call, a space and the address of the client may follow.
const fingerprintSeparator, attributeSeparator, addressSeparator = "#", "?", " "

// NewPrincipal returns the Request.Principal of one token of the client called name.
func NewPrincipal(name, tokenFingerprint string) string {
	return url.QueryEscape(name) + fingerprintSeparator + tokenFingerprint
}

// GetPrincipalName returns the client's name, and reports whether principal also identifies its token.
func GetPrincipalName(principal string) (name string, hasFingerprint bool) {
	name, _, hasFingerprint = strings.Cut(principal, fingerprintSeparator)
	return name, hasFingerprint
}

// Caller is the client on whose behalf a transaction runs. It is immutable.
type Caller struct {
	// Principal encodes Name and Attributes.
	Principal  string
	Name       string
	Attributes map[string][]string
	// Address is the Request.ClientAddress that began the transaction, or empty.
	Address string
	// Encoded is the argument of ParseCaller.
	Encoded string
	// ReportRefusal, unless nil, adds an entry to the node's audit log. It does not block.
	ReportRefusal RefusalReporter
}

// RefusalReporter records that action, a method or a procedure, was refused to the caller of ctx.
type RefusalReporter func(ctx context.Context, action, reason string)

// NewCaller returns the caller with one token of the client called name.
func NewCaller(name, tokenFingerprint string, attributes map[string][]string) *Caller {
	principal := NewPrincipal(name, tokenFingerprint)
	if encoded := url.Values(attributes).Encode(); encoded != "" {
		principal += attributeSeparator + encoded
	}
	return ParseCaller(principal)
}

// AppendCaller appends the argument of ParseCaller for the client of request.
func AppendCaller(buffer []byte, request *Request) []byte {
	if buffer = append(buffer, request.Principal...); request.Principal == "" || request.ClientAddress == "" {
		return buffer
	}
	return append(append(buffer, addressSeparator...), request.ClientAddress...)
}

// ParseCaller decodes a principal with an optional address. Only nodes create principals, so it is well formed.
func ParseCaller(text string) *Caller {
	principal, address, _ := strings.Cut(text, addressSeparator)
	caller := &Caller{Principal: principal, Address: address, Encoded: text}
	name, _ := GetPrincipalName(principal)
	caller.Name, _ = url.QueryUnescape(name)
	if encoded := caller.GetEncodedAttributes(); encoded != "" {
		caller.Attributes, _ = url.ParseQuery(encoded)
	}
	return caller
}

// GetPrincipal returns the empty string for a nil caller.
func (c *Caller) GetPrincipal() string {
	if c == nil {
		return ""
	}
	return c.Principal
}

// GetEncodedAttributes returns equal text for equal attributes, and the empty string for none or for a nil caller.
func (c *Caller) GetEncodedAttributes() string {
	_, encoded, _ := strings.Cut(c.GetPrincipal(), attributeSeparator)
	return encoded
}

// CallerKey is the key of a context value that is a *Caller.
type CallerKey struct{}

// GetCaller returns the caller of the request or the activity that ctx derives from, or nil.
func GetCaller(ctx context.Context) *Caller {
	caller, _ := ctx.Value(CallerKey{}).(*Caller)
	return caller
}
