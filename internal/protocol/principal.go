package protocol

import (
	"context"
	"net/url"
	"strings"
)

// A principal is NAME, NAME#FINGERPRINT or NAME#FINGERPRINT?ATTRIBUTES. The name and the attributes are URL-encoded.
const fingerprintSeparator, attributeSeparator = "#", "?"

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
	// ReportRefusal, unless nil, adds an entry to the node's audit log. It does not block.
	ReportRefusal RefusalReporter
}

// RefusalReporter records that action, a method or a procedure, was refused to the client callerName.
type RefusalReporter func(callerName, action, reason string)

// NewCaller returns the caller with one token of the client called name.
func NewCaller(name, tokenFingerprint string, attributes map[string][]string) *Caller {
	principal := NewPrincipal(name, tokenFingerprint)
	if encoded := url.Values(attributes).Encode(); encoded != "" {
		principal += attributeSeparator + encoded
	}
	return ParseCaller(principal)
}

// ParseCaller decodes a principal. Only nodes create principals, so it is well formed.
func ParseCaller(principal string) *Caller {
	caller := &Caller{Principal: principal}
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
