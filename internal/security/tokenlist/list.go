// Package tokenlist stores the tokens that a cluster issues. Every node has the whole list, so that it authenticates
// without a message, and a revocation needs no group to have a leader.
//
// Invariant: a list only grows. It never loses a token, a revoked token stays revoked, and a token's generation only
// rises. Lists therefore merge in any order, and no old copy revives a token. Only a new cluster instance empties a list.
package tokenlist

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// fileVersion is the first byte of the file.
	fileVersion = 1
	// The first byte of a token's hash selects its bucket.
	bucketCount = 256
)

// List is one node's copy. It is safe for concurrent use.
type List struct {
	path string
	// publish receives the clients after each change, under mutex.
	publish func([]auth.Client)

	mutex sync.Mutex
	// tokens is indexed by hash. Its values are immutable.
	tokens  map[string]*adminv1.StoredToken
	digests [bucketCount]uint64
	// instance is that of the tokens, or 0. isJoined reports that the node's directory belongs to it.
	instance, generation uint64
	isJoined             bool
	// version counts the changes, and savedVersion those in the file.
	version, savedVersion uint64

	// fileMutex orders the writes of the file, which must not delay a revocation's effect.
	fileMutex sync.Mutex
}

// Open reads the list at path. If the file is damaged, it returns an error and an empty list, which the peers then fill.
func Open(path string, publish func([]auth.Client)) (*List, error) {
	l := &List{path: path, publish: publish, tokens: map[string]*adminv1.StoredToken{}}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return l, err
	}
	end, file := len(content)-crc32.Size, &adminv1.TokenFile{}
	if end < 1 || content[0] != fileVersion || crc32.ChecksumIEEE(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return l, fmt.Errorf("%s has an unknown version or a wrong checksum", path)
	}
	if err := proto.Unmarshal(content[1:end], file); err != nil {
		return l, fmt.Errorf("%s: %w", path, err)
	}
	err = l.applyTokens(file.Instance, file.Tokens)
	l.savedVersion = l.version
	return l, err
}

// SetCluster follows the node's data directory. instance is 0 until that has joined a cluster.
func (l *List) SetCluster(instance, generation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if instance != 0 && instance != l.instance {
		clear(l.tokens)
		l.instance, l.digests = instance, [bucketCount]uint64{}
	}
	l.generation, l.isJoined = generation, instance != 0
	l.publishClients()
}

// getCluster returns the arguments of SetCluster.
func (l *List) getCluster() (instance, generation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isJoined {
		return 0, 0
	}
	return l.instance, l.generation
}

// mergeTokens returns once tokens, and all earlier changes, are in effect and durable.
func (l *List) mergeTokens(instance uint64, tokens []*adminv1.StoredToken) error {
	if err := l.applyTokens(instance, tokens); err != nil {
		return err
	}
	return l.saveFile()
}

func (l *List) applyTokens(instance uint64, tokens []*adminv1.StoredToken) error {
	for _, stored := range tokens {
		if client := convertToken(stored); instance == 0 || client.Validate() != nil {
			return txerror.New(txerror.InvalidArgument, "the token of client %.64q is invalid or has no instance", client.Name)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if instance != 0 && l.instance != 0 && instance != l.instance {
		return txerror.New(txerror.InvalidArgument, "the tokens belong to another instance of the cluster")
	}
	previousVersion := l.version
	for _, stored := range tokens {
		if existing := l.tokens[string(stored.Sha256)]; existing != nil {
			stored = &adminv1.StoredToken{Token: existing.Token, Sha256: existing.Sha256,
				IsRevoked: existing.IsRevoked || stored.IsRevoked, Generation: max(existing.Generation, stored.Generation)}
			if stored.IsRevoked == existing.IsRevoked && stored.Generation == existing.Generation {
				continue
			}
			l.digests[existing.Sha256[0]] ^= computeDigest(existing)
		}
		l.tokens[string(stored.Sha256)], l.instance = stored, instance
		l.digests[stored.Sha256[0]] ^= computeDigest(stored)
		l.version++
	}
	if l.version != previousVersion {
		l.publishClients()
	}
	return nil
}

func computeDigest(stored *adminv1.StoredToken) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %t %d", stored.Sha256, stored.IsRevoked, stored.Generation))
	return binary.LittleEndian.Uint64(digest[:])
}

func (l *List) saveFile() error {
	l.mutex.Lock()
	isSaved := l.savedVersion == l.version
	l.mutex.Unlock()
	if isSaved {
		return nil
	}
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.mutex.Lock()
	file, version := &adminv1.TokenFile{Instance: l.instance}, l.version
	for _, stored := range l.tokens {
		file.Tokens = append(file.Tokens, stored)
	}
	isSaved = l.savedVersion == version
	l.mutex.Unlock()
	if isSaved {
		return nil
	}
	content, err := proto.MarshalOptions{}.MarshalAppend([]byte{fileVersion}, file)
	if err == nil {
		err = durablefile.ReplaceContent(l.path, 0o600, binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
	}
	if err == nil {
		l.mutex.Lock()
		l.savedVersion = version
		l.mutex.Unlock()
	}
	return err
}

// publishClients requires mutex.
func (l *List) publishClients() {
	clients := make([]auth.Client, 0, len(l.tokens))
	for _, stored := range l.tokens {
		client := convertToken(stored)
		switch {
		case stored.IsRevoked:
			client.Refusal = txerror.New(txerror.Unauthenticated, "the token of client %q is revoked", client.Name)
		case !l.isJoined:
			client.Refusal = errNotJoined
		case stored.Generation < l.generation:
			client.Refusal = txerror.New(txerror.Unavailable,
				"the token of client %q is suspended, because a forced recovery may have lost its revocation; an operator must run `token resume`", client.Name)
		}
		clients = append(clients, client)
	}
	l.publish(clients)
}

var errNotJoined = txerror.New(txerror.Unavailable, "the node has a new data directory, and has not joined the cluster yet")

func convertToken(stored *adminv1.StoredToken) auth.Client {
	token := stored.GetToken()
	client := auth.Client{Name: token.GetName(), Rights: auth.ParseRights(token.GetRights()), TokenHash: hex.EncodeToString(stored.GetSha256()),
		Allow: token.GetAllow(), Attributes: token.GetAttributes(), RateLimit: token.GetRateLimit()}
	if token.GetExpiresAt() != nil {
		client.ExpiresAt = new(token.ExpiresAt.AsTime())
	}
	return client
}

// getState returns the adminv1.Token.State of stored at a node in generation.
func getState(stored *adminv1.StoredToken, generation uint64) string {
	switch expiresAt := stored.Token.ExpiresAt; {
	case stored.IsRevoked:
		return admin.TokenRevoked
	case expiresAt != nil && !time.Now().Before(expiresAt.AsTime()):
		return admin.TokenExpired
	case stored.Generation < generation:
		return admin.TokenSuspended
	default:
		return admin.TokenActive
	}
}

// selectTokens returns the tokens for which isSelected is true, in no order.
func (l *List) selectTokens(isSelected func(*adminv1.StoredToken) bool) (tokens []*adminv1.StoredToken) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stored := range l.tokens {
		if isSelected(stored) {
			tokens = append(tokens, stored)
		}
	}
	return tokens
}

func (l *List) getLength() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.tokens)
}

// DescribeTokens returns every token with its state, in no order.
func (l *List) DescribeTokens() (tokens []*adminv1.Token) {
	_, generation := l.getCluster()
	for _, stored := range l.selectTokens(func(*adminv1.StoredToken) bool { return true }) {
		token := proto.CloneOf(stored.Token)
		token.State = getState(stored, generation)
		tokens = append(tokens, token)
	}
	return tokens
}

// CountSuspended returns the number of tokens that wait for Resume.
func (l *List) CountSuspended() int {
	_, generation := l.getCluster()
	if generation == 0 {
		return 0
	}
	return len(l.selectTokens(func(stored *adminv1.StoredToken) bool { return getState(stored, generation) == admin.TokenSuspended }))
}
