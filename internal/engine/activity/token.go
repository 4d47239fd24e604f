package activity

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// A token is a secret, which all handles of a transaction share, and a nonce. An abort is not logged, so each half
// also has a checksum, by which a later leader knows who issued the handle and to whom.
const (
	// instanceMask selects the bits of a secret that are a checksum of the others and of the cluster's instance.
	instanceMask = 1<<24 - 1
	// principalMask selects the bits of a nonce that are a checksum of the others and of the principal.
	principalMask = 1<<16 - 1
	// idMask selects the bits of a nonce that are a checksum of the higher ones, of the instance, the transaction ID and the principal.
	idMask = principalMask << 16
	// childBit is set in the nonce of a subtransaction.
	childBit = 1 << 63
	// fingerprintBit is set in the nonces of a transaction whose principal has a fingerprint.
	fingerprintBit = 1 << 62
)

// setChecksum replaces the bits of value in mask with a hash of its other bits, of number and of text.
func setChecksum(value, mask, number uint64, text string) uint64 {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), value&^mask)
	hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(data, number), text...))
	return value&^mask | binary.LittleEndian.Uint64(hash[:])&mask
}

func (r *Runtime) newSecret() uint64 {
	return setChecksum(r.env.Random.Uint64(), instanceMask, r.env.Instance, "")
}

// newToken returns a token that s does not have yet. kindBit is childBit or 0.
func (r *Runtime) newToken(id ident.TransactionID, s *session, kindBit uint64) (token [16]byte) {
	binary.LittleEndian.PutUint64(token[:], s.secret)
	if _, hasFingerprint := protocol.GetPrincipalName(s.principal); hasFingerprint {
		kindBit |= fingerprintBit
	}
	for {
		nonce := r.setNonceChecksums(r.env.Random.Uint64()&^(childBit|fingerprintBit)|kindBit, s.secret, id, s.principal)
		binary.LittleEndian.PutUint64(token[8:], nonce)
		if s.children[token] == nil {
			return token
		}
	}
}

func (r *Runtime) setNonceChecksums(nonce, secret uint64, id ident.TransactionID, principal string) uint64 {
	w := wire.Writer{Data: make([]byte, 0, 32)}
	w.PutFixed(r.env.Instance)
	protocol.PutTransactionID(&w, id)
	return setChecksum(setChecksum(nonce&^principalMask, idMask, secret, string(w.Data)+principal), principalMask, secret, principal)
}

// hasAllChecksums reports that handle was either issued to principal or computed on purpose. The checksums have no key.
func (r *Runtime) hasAllChecksums(handle protocol.Handle, principal string) bool {
	nonce := getNonce(handle.Token)
	return !r.isForeignHandle(handle) && nonce == r.setNonceChecksums(nonce, getSecret(handle.Token), handle.Transaction, principal)
}

func getSecret(token [16]byte) uint64 { return binary.LittleEndian.Uint64(token[:]) }

// getNonce returns the half of a token that tells the handles of one transaction apart.
func getNonce(token [16]byte) uint64 { return binary.LittleEndian.Uint64(token[8:]) }

// hasChecksums reports whether this instance issued token. A release without cluster version 5 set no checksum.
func (r *Runtime) hasChecksums(token [16]byte) bool {
	return getSecret(token) == setChecksum(getSecret(token), instanceMask, r.env.Instance, "")
}

func (r *Runtime) isRootToken(token [16]byte) bool {
	return r.hasChecksums(token) && getNonce(token)&childBit == 0
}

func (r *Runtime) newHandle(id ident.TransactionID, token [16]byte) protocol.Handle {
	return protocol.Handle{Transaction: id, Token: token, Generation: r.env.Generation}
}

// isForeignHandle reports a handle whose transaction may have committed in another history: in the source of a backup,
// or before a forced recovery. That includes the handles of an earlier release, which name no generation.
func (r *Runtime) isForeignHandle(handle protocol.Handle) bool {
	return handle.Generation != r.env.Generation || !r.hasChecksums(handle.Token)
}

// isUnverifiedHandle reports a handle that is set and foreign.
func (r *Runtime) isUnverifiedHandle(handle protocol.Handle) bool {
	return handle.Transaction.Coordinator != 0 && r.isForeignHandle(handle)
}

// MayHaveIssuedHandle reports whether a handle of request, whose coordinator is unknown, counts as one of this cluster.
func (r *Runtime) MayHaveIssuedHandle(request *protocol.Request) bool {
	isOwn := func(handle protocol.Handle) bool { return !r.isForeignHandle(handle) }
	return len(request.Handles) == 0 && isOwn(request.Handle) || slices.ContainsFunc(request.Handles, isOwn)
}

// RefuseCoordinator answers a request for a group that is no coordinator. It may be one in the source of a backup.
func (r *Runtime) RefuseCoordinator(group ident.GroupID, request *protocol.Request) protocol.Response {
	code := txerror.NotFound
	if r.isUnverifiedHandle(request.Handle) || slices.ContainsFunc(request.Handles, r.isUnverifiedHandle) {
		code = txerror.OutcomeUnknown
	}
	return protocol.Response{Err: protocol.NewUnknownHandleError(code, "the handle names coordinator %d, which does not exist", group)}
}

// adaptPrincipal returns principal in the form that it had when the transaction of token began.
func (r *Runtime) adaptPrincipal(token [16]byte, principal string) string {
	if getNonce(token)&fingerprintBit != 0 && r.hasChecksums(token) {
		return principal
	}
	name, _ := protocol.GetPrincipalName(principal)
	return name
}

// refuseHandle answers a request whose token is not that of its transaction and principal.
func (r *Runtime) refuseHandle(handle protocol.Handle) protocol.Response {
	if r.isForeignHandle(handle) {
		err := txerror.New(txerror.OutcomeUnknown,
			"the outcome of transaction %s is unknown: its handle is from another cluster, or from before a restore or an upgrade", handle.Transaction)
		// The reason ends a client's repeats.
		err.Reason = protocol.ReasonUnknownHandle
		return protocol.Response{Err: err}
	}
	return protocol.Response{Err: protocol.NewUnknownHandleError(txerror.NotFound, "the handle of transaction %s is unknown", handle.Transaction)}
}

// bindSecret returns the value that is retained with an outcome, so that only principal can learn the outcome.
func bindSecret(secret uint64, principal string) uint64 {
	hash := sha256.Sum256([]byte(principal))
	return secret ^ binary.LittleEndian.Uint64(hash[:])
}
