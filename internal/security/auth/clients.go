// Package auth authenticates the clients of a node by bearer tokens, and holds the client's side of it.
//
// Invariant: a node stores only the SHA-256 hash of a token, and no error or log line contains a token.
// A token has 130 random bits, so its hash needs neither a salt nor a constant-time comparison.
package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

// Right is a class of endpoints. RightOperator includes RightMetrics, and no other right includes another.
type Right string

const (
	// RightApplication covers the transaction service and the application's own handlers.
	RightApplication Right = "application"
	// RightOperator covers status, inspection, metrics, profiles, the dashboard and faults.
	RightOperator Right = "operator"
	// RightMetrics covers only /metrics, which has no record's name or value.
	RightMetrics Right = "metrics"
)

var knownRights = []Right{RightApplication, RightOperator, RightMetrics}

// tokenPrefix lets a secret scanner recognize a token.
const tokenPrefix = "fencetx_"

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// Client is one credential as the nodes know it.
type Client struct {
	Name      string  `toml:"name" json:"name"`
	Rights    []Right `toml:"rights" json:"rights"`
	TokenHash string  `toml:"token-sha256" json:"-"`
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
		hash, err := hex.DecodeString(client.TokenHash)
		switch {
		case !namePattern.MatchString(client.Name):
			return fmt.Errorf("client name %q does not match %s", client.Name, namePattern)
		case names[client.Name]:
			return fmt.Errorf("client %q already exists", client.Name)
		case len(client.Rights) == 0 || slices.ContainsFunc(client.Rights, isUnknownRight):
			return fmt.Errorf("client %q has the rights %q; expected one or more of %q", client.Name, client.Rights, knownRights)
		case err != nil || len(hash) != sha256.Size || client.TokenHash != hex.EncodeToString(hash) || hashes[client.TokenHash]:
			return fmt.Errorf("token-sha256 of client %q is repeated or is not %d lower-case hexadecimal digits", client.Name, 2*sha256.Size)
		}
		names[client.Name], hashes[client.TokenHash] = true, true
	}
	return nil
}

func isUnknownRight(right Right) bool { return !slices.Contains(knownRights, right) }

// IssueToken adds a client and returns its token, which cannot be recovered from the list.
func (l *ClientList) IssueToken(name string, rights []Right) (string, error) {
	token := tokenPrefix + rand.Text()
	clients := append(slices.Clip(l.Clients), Client{Name: name, Rights: rights, TokenHash: hashToken(token)})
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

func hashToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return hex.EncodeToString(hash[:])
}
