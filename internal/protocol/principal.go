package protocol

import "strings"

// fingerprintSeparator is in no client's name.
const fingerprintSeparator = "#"

// NewPrincipal returns the Request.Principal of one token of the client called name.
// Before that, a principal is the name alone.
func NewPrincipal(name, tokenFingerprint string) string {
	return name + fingerprintSeparator + tokenFingerprint
}

// GetPrincipalName returns the client's name, and reports whether principal also identifies its token.
func GetPrincipalName(principal string) (name string, hasFingerprint bool) {
	name, _, hasFingerprint = strings.Cut(principal, fingerprintSeparator)
	return name, hasFingerprint
}
