// Package auth authenticates the clients of a node by bearer tokens, and holds the client's side of it.
//
// Invariant: a node stores only the SHA-256 hash of a token, and no error or log line contains a token.
// A token has 130 random bits, so its hash needs neither a salt nor a constant-time comparison.
package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/txerror"
)

// Right is a class of endpoints. RightOperator includes all but RightApplication, and RightViewer includes RightMetrics.
type Right string

const (
	// RightApplication covers the transaction service and the application's own handlers.
	RightApplication Right = "application"
	// RightOperator covers status, inspection, metrics, profiles, the dashboard and faults.
	RightOperator Right = "operator"
	// RightMetrics covers only /metrics, which has no record's name or value.
	RightMetrics Right = "metrics"
	// RightViewer covers status, inspection and the dashboard, and changes nothing.
	RightViewer Right = "viewer"
	// RightBackup covers backups, and so the reading of every record.
	RightBackup Right = "backup"
)

var knownRights = []Right{RightApplication, RightOperator, RightMetrics, RightViewer, RightBackup}

// ParseRights converts names without checking them.
func ParseRights(names []string) []Right {
	return container.ConvertSlice(names, func(name string) Right { return Right(name) })
}

// maxSettingBytes bounds the attributes of a token, which travel with its transactions' calls, and its list of methods.
const maxSettingBytes = 4096

// tokenPrefix lets a secret scanner recognize a token.
const tokenPrefix = "fencetx_"

var (
	namePattern        = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)
	allowedNamePattern = regexp.MustCompile(`^[^\s\pC*]+\*?$`)
)

// Client is one credential as the nodes know it.
type Client struct {
	Name      string  `toml:"name" json:"name"`
	Rights    []Right `toml:"rights" json:"rights"`
	TokenHash string  `toml:"token-sha256" json:"-"`
	// Allow has the only methods and procedures that the client may call, unless it is empty.
	Allow []string `toml:"allow,omitempty" json:"allow,omitempty"`
	// Attributes has elements of the form KEY=VALUE.
	Attributes []string `toml:"attributes,omitempty" json:"attributes,omitempty"`
	// RateLimit is in requests per second, or 0.
	RateLimit uint32     `toml:"rate-limit,omitempty" json:"rateLimit,omitempty"`
	ExpiresAt *time.Time `toml:"expires-at,omitempty" json:"expiresAt,omitempty"`
	// Refusal, unless nil, answers each request with a token that the cluster stores.
	Refusal *txerror.Error `toml:"-" json:"-"`
}

// Validate returns an error that names the first malformed field of c.
func (c *Client) Validate() error {
	hash, hashErr := hex.DecodeString(c.TokenHash)
	isMalformed := func(name string) bool { return !allowedNamePattern.MatchString(name) }
	switch {
	case !namePattern.MatchString(c.Name):
		return fmt.Errorf("client name %q does not match %s", c.Name, namePattern)
	case len(c.Rights) == 0 || slices.ContainsFunc(c.Rights, isUnknownRight):
		return fmt.Errorf("client %q has the rights %q; expected one or more of %q", c.Name, c.Rights, knownRights)
	case hashErr != nil || len(hash) != sha256.Size || c.TokenHash != hex.EncodeToString(hash):
		return fmt.Errorf("token-sha256 of client %q is not %d lower-case hexadecimal digits", c.Name, 2*sha256.Size)
	case max(len(strings.Join(c.Allow, ",")), len(strings.Join(c.Attributes, ","))) > maxSettingBytes:
		return fmt.Errorf("the allowed names or the attributes of client %q have more than %d bytes", c.Name, maxSettingBytes)
	case slices.ContainsFunc(c.Allow, isMalformed):
		return fmt.Errorf("client %q allows %q; expected names without white space, with at most a * at their end", c.Name, c.Allow)
	}
	_, err := ParseAttributes(c.Attributes)
	return err
}

// ParseAttributes returns the sorted values of each key in pairs, whose elements have the form KEY=VALUE.
func ParseAttributes(pairs []string) (map[string][]string, error) {
	attributes := map[string][]string{}
	for _, pair := range slices.Compact(slices.Sorted(slices.Values(pairs))) {
		key, value, _ := strings.Cut(pair, "=")
		if !namePattern.MatchString(key) || value == "" || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
			return nil, fmt.Errorf("attribute %.128q is not KEY=VALUE, with a key that matches %s and a printable value", pair, namePattern)
		}
		attributes[key] = append(attributes[key], value)
	}
	return attributes, nil
}

// ClientList is the content of a clients file.
type ClientList struct {
	Clients []Client `toml:"clients" json:"clients"`
}

// LoadClientList reads and validates the clients file at path.
func LoadClientList(path string) (*ClientList, error) {
	list := &ClientList{}
	if err := config.DecodeFile(path, list); err != nil {
		return nil, err
	}
	if list.Clients == nil {
		// A copy that is still in progress must not revoke every token.
		return nil, fmt.Errorf("%s: clients is missing; to admit nobody, write clients = []", path)
	}
	if err := validateClients(list.Clients); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

func validateClients(clients []Client) error {
	names, hashes := map[string]bool{}, map[string]bool{}
	for _, client := range clients {
		if err := client.Validate(); err != nil {
			return err
		}
		if names[client.Name] {
			return fmt.Errorf("client %q already exists", client.Name)
		}
		if hashes[client.TokenHash] {
			return fmt.Errorf("token-sha256 of client %q is repeated", client.Name)
		}
		names[client.Name], hashes[client.TokenHash] = true, true
	}
	return nil
}

func isUnknownRight(right Right) bool { return !slices.Contains(knownRights, right) }

// IssueToken adds a client and returns its token, which cannot be recovered from the list.
func (l *ClientList) IssueToken(client Client) (token string, _ error) {
	token, client.TokenHash = NewToken()
	clients := append(slices.Clip(l.Clients), client)
	if err := validateClients(clients); err != nil {
		return "", err
	}
	l.Clients = clients
	return token, nil
}

// RemoveClient removes the client called name.
func (l *ClientList) RemoveClient(name string) error {
	index := slices.IndexFunc(l.Clients, func(client Client) bool { return client.Name == name })
	if index < 0 {
		return fmt.Errorf("client %q does not exist", name)
	}
	l.Clients = slices.Delete(l.Clients, index, index+1)
	return nil
}

// NewToken returns a random token and its Client.TokenHash.
func NewToken() (token, hash string) {
	token = tokenPrefix + rand.Text()
	digest := sha256.Sum256([]byte(token))
	return token, hex.EncodeToString(digest[:])
}

// ComputeDigest identifies the tokens of clients that have not expired, and their settings, whatever their order.
func ComputeDigest(clients []Client) string {
	var descriptions []string
	for _, c := range clients {
		if c.ExpiresAt == nil || time.Now().Before(*c.ExpiresAt) {
			descriptions = append(descriptions, fmt.Sprintf("%s %s %q %q %q %d %d", c.TokenHash, c.Name, sortElements(c.Rights),
				sortElements(c.Allow), sortElements(c.Attributes), c.RateLimit, cmp.Or(c.ExpiresAt, &time.Time{}).Unix()))
		}
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", sortElements(descriptions)))
	return hex.EncodeToString(digest[:8])
}

func sortElements[T cmp.Ordered](elements []T) []T { return slices.Sorted(slices.Values(elements)) }
