package nodeapi

// RemoteCallerKey is the key of a context value that is true in the handler of a network client's request. The
// context's deadline is then the client's, which receives nothing after it.
type RemoteCallerKey struct{}
