package activity

import "github.com/galloway-freight/fencetx/internal/protocol"

// maxCachedCallers bounds a callerCache, which is emptied when it is full.
const maxCachedCallers = 4096

// callerCache decodes each pair of a principal and an address once.
type callerCache struct {
	callers       map[string]*protocol.Caller
	reportRefusal protocol.RefusalReporter
	buffer        []byte
}

// getOrCreateCaller returns nil for a request without a principal.
func (c *callerCache) getOrCreateCaller(request *protocol.Request) *protocol.Caller {
	c.buffer = protocol.AppendCaller(c.buffer[:0], request)
	return c.decodeCaller(c.buffer)
}

// decodeCaller returns nil unless encoded has a principal. It does not copy a known one.
func (c *callerCache) decodeCaller(encoded []byte) *protocol.Caller {
	if len(encoded) == 0 {
		return nil
	}
	if caller := c.callers[string(encoded)]; caller != nil {
		return caller
	}
	if c.callers == nil || len(c.callers) >= maxCachedCallers {
		c.callers = map[string]*protocol.Caller{}
	}
	caller := protocol.ParseCaller(string(encoded))
	caller.ReportRefusal = c.reportRefusal
	c.callers[caller.Encoded] = caller
	return caller
}

// GetClient returns the client on whose behalf a runs, or nil.
func (a *Activity) GetClient() *protocol.Caller { return a.client }

// getClient returns the client of the activity that c starts.
func (c *Child) getClient() *protocol.Caller {
	if c.omitsClient {
		return nil
	}
	return c.parent.client
}

// getPrincipal returns protocol.Call.Principal. Only a procedure can ask for its client.
func (c *Child) getPrincipal() string {
	if c.procedure == "" || c.getClient() == nil {
		return ""
	}
	return c.getClient().Encoded
}
